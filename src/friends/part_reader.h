#pragma once

#include <map>

#include "friends/parts.h"
#include "index/segment_cache.h"

namespace corrow::dataset {

// Looks up some events at a time in the parts of a friend's run. For one thread.
class PartReader {
 public:
  // Keeps references to `parts` and `cache`.
  PartReader(std::span<const Part> parts, SegmentCache& cache) : parts_(parts), cache_(cache) {}

  // Whether any part has an event with such a number.
  bool has_any(uint64_t least, uint64_t greatest);

  // Those of the events that one segment has.
  struct Hits {
    const Part* part;
    const SegmentInfo* segment;
    std::vector<uint32_t> rows;     // In the segment, ascending.
    std::vector<uint32_t> indices;  // Among the events.
  };
  // `events` are distinct, in any order. The hits are in the order of the parts.
  std::vector<Hits> find(std::span<const uint64_t> events);

  // Room for each event's value in `field`'s type, NaN or 0 for null; and for 1, or 0 for null. Either may be
  // null.
  struct Target {
    const Field* field = nullptr;
    char* values = nullptr;
    uint8_t* valid = nullptr;
  };
  using Targets = std::map<std::string_view, Target>;  // By the columns' names.
  // Fills them for `count` events. Throws kInput for a value that its type can't hold.
  void read(std::span<const Hits> found, size_t count, const Targets& targets);
  // One column, in a type that holds every value of every other.
  struct Cells {
    std::vector<long double> values;
    std::vector<uint8_t> valid;
  };
  Cells read_exactly(std::span<const Hits> found, size_t count, const std::string& name);

  // Those of one block of one of the parts' segments, ascending.
  Buffer events_of(const SegmentInfo& segment, size_t block);

 private:
  LayerReader& open(const SegmentInfo& segment);
  // Calls take(target, cells) with the StoredCells of each of `found` that has its column, the oldest first.
  template <class Take>
  void each_column(std::span<const Hits> found, const Targets& targets, Take take);
  // `events` ascend, and lie in the segment's range. Its indices are among them.
  Hits find_in(const Part& part, const SegmentInfo& segment, std::span<const uint64_t> events);

  const std::span<const Part> parts_;
  SegmentCache& cache_;
  std::map<const SegmentInfo*, LayerReader> open_;
};

}  // namespace corrow::dataset
