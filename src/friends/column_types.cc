#include "friends/column_types.h"

namespace corrow::dataset {

uint32_t find_traits(std::span<const Part> parts, const std::string& name, uint32_t wanted,
                     SegmentCache& cache, const std::function<void()>& step) {
  uint32_t found = 0;
  for (; !parts.empty(); parts = parts.subspan(1)) {
    const Part& part = parts.front();
    const Field* own = part.find(name);
    if (own == nullptr) continue;
    const uint32_t possible = wanted & AddedType::traits_within(own->type);
    PartReader reader(parts, cache);
    for (const SegmentInfo& segment : part.segments) {
      for (size_t block = 0; block < parts_for(segment.rows, kBlockRows) && (possible & ~found) != 0;
           ++block) {
        step();
        const Buffer numbers = reader.events_of(segment, block);
        const std::span<const uint64_t> events = numbers.as<uint64_t>();
        const PartReader::Cells cells = reader.read_exactly(reader.find(events), events.size(), name);
        for (size_t row = 0; row < events.size(); ++row)
          if (cells.valid[row]) found |= possible & AddedType::traits_of(cells.values[row]);
      }
    }
  }
  return found;
}

AddedType find_type(std::span<const Part> parts, const std::string& name, uint32_t wanted,
                    SegmentCache& cache, const std::function<void()>& step) {
  std::map<Type, uint32_t> given;
  for (const Part& part : parts) {
    if (const Field* own = part.find(name); own != nullptr && given[own->type] == 0)
      given[own->type] = find_traits({&part, 1}, name, AddedType::kGiven, cache, step);
  }
  check(!given.empty(), "a friend's column is in one of its parts");
  AddedType all{given.begin()->first};
  for (const auto& [type, traits] : given) all.join({type, traits});
  all.traits |= find_traits(parts, name, wanted & ~uint32_t{AddedType::kGiven}, cache, step);
  return all;
}

}  // namespace corrow::dataset
