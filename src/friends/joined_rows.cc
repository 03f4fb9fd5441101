#include "friends/joined_rows.h"

#include <absl/hash/hash.h>

#include <ranges>

#include "index/tiles.h"
#include "search/pipeline/common_schema.h"

namespace corrow::dataset {

Lent JoinedRows::lend(size_t column, uint32_t first, uint32_t count) {
  const Source& source = sources_[column];
  if (source.stored) {
    const bool is_as_stored = stored_.index().schema[*source.stored].type == source.field.type;
    return is_as_stored ? stored_.values(*source.stored, first, count) : nullptr;
  }
  // Of all rows, a few are not worth their block.
  const auto block =
      stored_.number() > 0 || count >= kTileRows ? joined(source, first / kBlockRows) : nullptr;
  return block ? Lent(block, block->values.data() + first % kBlockRows * width(source.field.type)) : nullptr;
}

void JoinedRows::gather(size_t column, std::span<const uint32_t> entries, void* out) {
  const Source& source = sources_[column];
  if (!source.stored) return gather_added(source, entries, &Block::values, static_cast<char*>(out));
  const Type type = stored_.index().schema[*source.stored].type;
  if (type == source.field.type) return stored_.gather(*source.stored, entries, out);
  // Only positions, for which the nearest float will do.
  Buffer values(entries.size() * width(type));
  stored_.gather(*source.stored, entries, values.as<char>().data());
  convert_values(values.data(), entries.size(), type, source.field.type, out, [](size_t, expr::Wide) {});
}

void JoinedRows::gather_given(size_t column, std::span<const uint32_t> entries, uint8_t* out) {
  gather_added(sources_[column], entries, &Block::given, reinterpret_cast<char*>(out));
}

void JoinedRows::gather_added(const Source& source, std::span<const uint32_t> entries, Buffer Block::* what,
                              char* out) {
  const bool of_values = what == &Block::values;
  const size_t bytes = of_values ? width(source.field.type) : 1;
  while (!entries.empty()) {
    const uint32_t number = entries.front() / kBlockRows;
    const std::span some(entries.begin(), std::ranges::lower_bound(entries, (number + 1) * kBlockRows));
    if (const auto block =
            stored_.number() > 0 || some.size() >= kTileRows ? joined(source, number) : nullptr) {
      pick_values(bytes, (*block.*what).data(), number * kBlockRows, some, out);
    } else {
      std::vector<uint64_t> events(some.size());
      stored_.gather(kEventColumn, some, events.data());
      look_up(source, events, of_values ? out : nullptr,
              of_values ? nullptr : reinterpret_cast<uint8_t*>(out));
    }
    out += some.size() * bytes;
    entries = entries.subspan(some.size());
  }
}

std::shared_ptr<const JoinedRows::Block> JoinedRows::joined(const Source& source, size_t block) {
  if (has_failed_) return nullptr;
  size_t what = absl::HashOf(source.field.name, source.field.type, stored_.number(), block);
  for (const Part& part : source.parts) what = absl::HashOf(what, part.write);
  const auto make = [&] {
    const size_t count = stored_.layer().entries_in(block);
    const Lent events = stored_.block(kEventColumn, block);
    Block made{Buffer(count * width(source.field.type)), Buffer(count)};
    look_up(source, {static_cast<const uint64_t*>(events.get()), count}, made.values.as<char>().data(),
            made.given.as<uint8_t>().data());
    return made;
  };
  try {
    return cache_.memory().get(
        {stored_.index().address, SegmentCache::kFriendValues, what}, make,
        stored_.number() > 0 ? MemoryCache::Use::kWanted : MemoryCache::Use::kInPassing);
  } catch (const Error& error) {
    if (error.fault() == Fault::kRetry) throw;
    has_failed_ = true;
    return nullptr;
  }
}

void JoinedRows::look_up(const Source& source, std::span<const uint64_t> events, char* values,
                         uint8_t* given) {
  PartReader& reader = readers_.try_emplace(source.parts.data(), source.parts, cache_).first->second;
  reader.read(reader.find(events), events.size(), {{source.field.name, {&source.field, values, given}}});
}

}  // namespace corrow::dataset
