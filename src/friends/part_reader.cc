#include "friends/part_reader.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace corrow::dataset {
namespace {

// Each holds on to the blocks that it has lately read.
constexpr size_t kMostOpen = 16;

template <class T>
constexpr T kNull = std::numeric_limits<T>::quiet_NaN();  // That of an integer is 0.

// Whether a block of a segment of so many rows has every number between its bounds. No number comes twice.
bool is_consecutive(const BlockBounds& bounds, size_t block, uint32_t rows) {
  return bounds.max_event - bounds.min_event + 1 == std::min<size_t>(kBlockRows, rows - block * kBlockRows);
}

// What one segment has of one column, for some events.
struct StoredCells {
  // Calls take(index, value, is_given) for each that counts. The value is in its part's type, and means
  // nothing unless it is given, and was asked for.
  void each(auto take) const {
    visit_type(type, [&, replaces = hits->part->replaces]<class T>(T) {
      if constexpr (std::is_arithmetic_v<T>) {
        for (const auto [index, value, is_given] :
             std::views::zip(hits->indices, values.as<T>(), given.as<uint8_t>()))
          if (is_given || replaces) take(index, value, is_given);
      }
    });
  }

  const PartReader::Hits* hits;
  Type type;
  Buffer values;
  Buffer given;
};

}  // namespace

LayerReader& PartReader::open(const SegmentInfo& segment) {
  if (const auto known = open_.find(&segment); known != open_.end()) return known->second;
  if (open_.size() == kMostOpen) open_.erase(open_.begin());
  return open_.try_emplace(&segment, cache_, cache_.index(segment), 0).first->second;
}

Buffer PartReader::events_of(const SegmentInfo& segment, size_t block) {
  LayerReader& reader = open(segment);
  Buffer events(reader.layer().entries_in(block) * sizeof(uint64_t));
  std::memcpy(events.as<char>().data(), reader.block(kEventColumn, block).get(), events.size());
  return events;
}

bool PartReader::has_any(uint64_t least, uint64_t greatest) {
  return std::ranges::any_of(parts_, [&](const Part& part) {
    const auto segment = std::ranges::lower_bound(part.segments, least, {}, &SegmentInfo::max_event);
    if (segment == part.segments.end() || segment->min_event > greatest) return false;
    const std::vector<BlockBounds>& blocks = open(*segment).index().blocks;
    const auto bounds = std::ranges::lower_bound(blocks, least, {}, &BlockBounds::max_event);
    const size_t block = bounds - blocks.begin();
    if (bounds->min_event >= least) return bounds->min_event <= greatest;
    if (bounds->max_event <= greatest || is_consecutive(*bounds, block, segment->rows)) return true;
    return *std::ranges::lower_bound(events_of(*segment, block).as<uint64_t>(), least) <= greatest;
  });
}

PartReader::Hits PartReader::find_in(const Part& part, const SegmentInfo& segment,
                                     std::span<const uint64_t> events) {
  Hits hits{&part, &segment};
  LayerReader& reader = open(segment);
  const std::vector<BlockBounds>& blocks = reader.index().blocks;
  for (size_t at = 0; at < events.size();) {
    const auto bounds = std::ranges::lower_bound(blocks, events[at], {}, &BlockBounds::max_event);
    const size_t block = bounds - blocks.begin();
    const uint32_t first = block * kBlockRows;
    const size_t end = std::ranges::upper_bound(events, bounds->max_event) - events.begin();
    at = std::ranges::lower_bound(events, bounds->min_event) - events.begin();
    if (is_consecutive(*bounds, block, segment.rows)) {
      const auto row_of = [from = bounds->min_event - first](uint64_t event) -> uint32_t {
        return event - from;
      };
      hits.rows.append_range(events.subspan(at, end - at) | std::views::transform(row_of));
      hits.indices.append_range(std::views::iota(static_cast<uint32_t>(at), static_cast<uint32_t>(end)));
      at = end;
    }
    if (at == end) continue;
    const Lent lent = reader.block(kEventColumn, block);
    const std::span own(static_cast<const uint64_t*>(lent.get()), reader.layer().entries_in(block));
    for (auto next = own.begin(); at < end; ++at) {
      next += *next < events[at];  // Mostly it is the very next.
      if (*next < events[at]) next = std::lower_bound(next, own.end(), events[at]);
      if (*next != events[at]) continue;
      hits.rows.push_back(first + (next - own.begin()));
      hits.indices.push_back(at);
    }
  }
  return hits;
}

std::vector<PartReader::Hits> PartReader::find(std::span<const uint64_t> events) {
  if (events.empty()) return {};
  if (!std::ranges::is_sorted(events)) {
    std::vector sorted(std::from_range, events);
    std::vector<uint32_t> order(events.size());
    std::ranges::iota(order, 0);
    std::ranges::sort(order, {}, [&](uint32_t index) { return events[index]; });
    std::ranges::transform(order, sorted.begin(), [&](uint32_t index) { return events[index]; });
    std::vector<Hits> found = find(sorted);
    for (Hits& hits : found)
      for (uint32_t& index : hits.indices) index = order[index];
    return found;
  }
  std::vector<Hits> found;
  for (const Part& part : parts_) {
    for (auto segment = std::ranges::lower_bound(part.segments, events.front(), {}, &SegmentInfo::max_event);
         segment != part.segments.end() && segment->min_event <= events.back(); ++segment) {
      const auto first = std::ranges::lower_bound(events, segment->min_event);
      const std::span own(first, std::ranges::upper_bound(events, segment->max_event));
      if (own.empty()) continue;
      Hits hits = find_in(part, *segment, own);
      for (uint32_t& index : hits.indices) index += first - events.begin();
      if (!hits.rows.empty()) found.push_back(std::move(hits));
    }
  }
  return found;
}

template <class Take>
void PartReader::each_column(std::span<const Hits> found, const Targets& targets, Take take) {
  for (const Hits& hits : found) {
    const Part& part = *hits.part;
    for (const auto& [column, own] : std::views::enumerate(part.columns)) {
      const auto target = targets.find(own.name);
      if (target == targets.end()) continue;
      StoredCells cells{&hits, own.type, Buffer(hits.rows.size() * width(own.type)),
                        Buffer(hits.rows.size())};
      LayerReader& reader = open(*hits.segment);
      reader.gather(part.validity_of(column), hits.rows, cells.given.as<char>().data());
      if (target->second.values)
        reader.gather(Part::values_of(column), hits.rows, cells.values.as<char>().data());
      else
        std::ranges::fill(cells.values.as<char>(), 0);
      take(target->second, cells);
    }
  }
}

PartReader::Cells PartReader::read_exactly(std::span<const Hits> found, size_t count,
                                           const std::string& name) {
  Cells cells{std::vector<long double>(count), std::vector<uint8_t>(count)};
  const Targets targets{{name, {.values = reinterpret_cast<char*>(cells.values.data())}}};
  each_column(found, targets, [&](const Target&, const StoredCells& stored) {
    stored.each([&](uint32_t index, auto value, uint8_t is_given) {
      cells.values[index] = value;
      cells.valid[index] = is_given;
    });
  });
  return cells;
}

void PartReader::read(std::span<const Hits> found, size_t count, const Targets& targets) {
  for (const Target& target : targets | std::views::values) {
    if (target.valid) std::fill_n(target.valid, count, 0);
    visit_type(target.field->type, [&]<class T>(T) {
      if constexpr (std::is_arithmetic_v<T>)
        if (target.values) std::fill_n(reinterpret_cast<T*>(target.values), count, kNull<T>);
    });
  }
  std::set<const Field*> with_misfits;
  each_column(found, targets, [&](const Target& target, const StoredCells& stored) {
    visit_type(target.field->type, [&]<class T>(T) {
      if constexpr (std::is_arithmetic_v<T>) {
        bool all_fit = true;
        stored.each([out = reinterpret_cast<T*>(target.values), valid = target.valid, &all_fit]<class From>(
                        uint32_t index, From value, uint8_t is_given) {
          if (valid) valid[index] = is_given;
          if (!out) return;
          out[index] = is_given ? static_cast<T>(+value) : kNull<T>;
          if (std::integral<From> && !std::same_as<From, T> && is_given)
            all_fit &= std::equal_to<long double>()(value, out[index]);
        });
        if (!all_fit) with_misfits.insert(target.field);
      }
    });
  });
  // One that has been replaced does no harm.
  for (const Field* field : with_misfits) {
    const Cells exact = read_exactly(found, count, field->name);
    visit_type(field->type, [&]<class T>(T) {
      if constexpr (std::is_arithmetic_v<T>) {
        const T* const out = reinterpret_cast<T*>(targets.at(field->name).values);
        for (size_t index = 0; index < count; ++index) {
          if (!exact.valid[index] ||
              !std::islessgreater(exact.values[index], static_cast<long double>(out[index])))
            continue;
          fail(Fault::kInput,
               "column '{}' has values that make it {}, which can't hold {:.0f}: replace that one, or those",
               field->name, type_name(field->type), exact.values[index]);
        }
      }
    });
  }
}

}  // namespace corrow::dataset
