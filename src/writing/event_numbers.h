#pragma once

#include <hwy/base.h>

#include <functional>
#include <optional>
#include <span>

#include "base/error.h"
#include "index/timeline.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// Rows of two tables that have the same numbers, pair by pair.
struct SameEvents {
  std::vector<uint32_t> rows;
  std::vector<uint32_t> stored_rows;
};

// The event numbers of some rows of one run, for finding the same events in stored segments.
class EventNumbers {
 public:
  // `events` has rows, in event order. Throws kInput if a number appears twice.
  explicit EventNumbers(const Table& events);

  // Whether the segment's range of numbers holds one of these.
  bool meets(const SegmentInfo& segment) const;

  // A number that the segments hold too, if there is one.
  std::optional<uint64_t> find_any(ObjectReader& source, std::span<const SegmentInfo> segments) const;

  // Calls `take` with the rows whose events the segments hold, and then forgets those. It tries the segments
  // nearest in time first, and so seldom reads the others.
  using Take = std::function<void(const Table& stored, const SameEvents& same)>;
  void take_each(ObjectReader& source, std::span<const SegmentInfo> segments, size_t rows, const Take& take);

 private:
  // Reads only the segments that these meet, a part at a time, and skips parts that have none of these.
  void match(ObjectReader& source, std::span<const SegmentInfo> segments, const Take& found) const;

  std::vector<hwy::K64V64> rows_;  // Each number with its row, by number.
  Nanos first_time_;
  Nanos last_time_;
};

// Sorts event numbers of `run`. Throws kInput if one appears twice.
void sort_unique(uint32_t run, std::span<uint64_t> numbers);

[[noreturn]] void fail_duplicate(Fault fault, uint32_t run, uint64_t event);

}  // namespace corrow::dataset
