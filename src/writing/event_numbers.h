#pragma once

#include <hwy/base.h>

#include <functional>
#include <optional>
#include <span>

#include "base/error.h"
#include "index/timeline.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// The event numbers of some rows of one run, for finding the same events in stored segments.
class EventNumbers {
 public:
  // `events` has rows, in event order. Throws kInput if a number appears twice.
  explicit EventNumbers(const Table& events);

  // Whether the segment's range of numbers holds one of these.
  bool meets(const SegmentInfo& segment) const;

  // A number that the segments hold too, if there is one.
  std::optional<uint64_t> find_any(ObjectReader& source, std::span<const SegmentInfo> segments) const;

  // Calls `take` for each row whose event the segments hold, and then forgets that row. It tries the segments
  // nearest in time first, and so seldom reads the others.
  using Take = std::function<void(uint32_t row, const Table& stored, uint32_t stored_row)>;
  void take_each(ObjectReader& source, std::span<const SegmentInfo> segments, size_t rows, const Take& take);

 private:
  // Calls found(row, stored, stored_row) for each event that the segments hold too. Reads only the segments
  // that these meet.
  template <class Found>
  void match(ObjectReader& source, std::span<const SegmentInfo> segments, Found found) const;

  std::vector<hwy::K64V64> rows_;  // Each number with its row, by number.
  Nanos first_time_;
  Nanos last_time_;
};

// Sorts event numbers of `run`. Throws kInput if one appears twice.
void sort_unique(uint32_t run, std::span<uint64_t> numbers);

[[noreturn]] void fail_duplicate(Fault fault, uint32_t run, uint64_t event);

}  // namespace corrow::dataset
