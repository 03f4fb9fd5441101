#pragma once

#include <hwy/base.h>

#include <optional>
#include <span>

#include "base/error.h"
#include "cluster/objects.h"
#include "index/timeline.h"

namespace corrow::dataset {

// The event numbers of some rows of one run, for finding the same events in stored segments.
class EventNumbers {
 public:
  // `events` has rows. Throws kInput if a number appears twice.
  explicit EventNumbers(const Table& events);

  // A number that the segments hold too, if there is one.
  std::optional<uint64_t> find_any(ObjectReader& source, std::span<const SegmentInfo> segments) const;

  // Gives each row the address that the segments hold for its event, if they hold the event, and then forgets
  // that row.
  void take_addresses(ObjectReader& source, std::span<const SegmentInfo> segments, std::span<Address> to);

 private:
  // Calls found(row, stored, stored_row) for each event that the segments hold too. Reads only the segments
  // whose range of numbers holds one of these.
  template <class Found>
  void match(ObjectReader& source, std::span<const SegmentInfo> segments, Found found) const;

  std::vector<hwy::K64V64> rows_;  // Each number with its row, by number.
};

// Throws kInput if a number appears twice. Quick if the numbers rise.
void check_unique(const Table& events);

[[noreturn]] void fail_duplicate(Fault fault, uint32_t run, uint64_t event);

}  // namespace corrow::dataset
