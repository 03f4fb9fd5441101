#pragma once

#include "search/spec/shifts.h"

namespace corrow {

// How much of some times lies in `later` once it is shifted, summed over the shifts. It is exact.
class Exposure {
 public:
  Exposure(const Shifts& shifts, const TimeSet& later);

  Nanos of(const TimeSet& times) const;

 private:
  class Comb;

  uint64_t before(Nanos time, size_t edges_passed) const;
  size_t edges_up_to(Nanos time) const;

  const Shifts& shifts_;
  std::vector<Nanos> edges_;      // Of `later`: starts and ends in turn.
  std::vector<uint64_t> totals_;  // Its time before each of them.
};

}  // namespace corrow
