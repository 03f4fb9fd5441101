#pragma once

#include <limits>

#include "search/spec.h"

namespace corrow {

inline constexpr Interval kAllTime{std::numeric_limits<Nanos>::min(), std::numeric_limits<Nanos>::max()};

// `time + offset`, held at the ends of kAllTime. No event lies at its end, so half-open windows stay exact.
inline Nanos shifted(Nanos time, Nanos offset) {
  Nanos sum = 0;
  if (__builtin_add_overflow(time, offset, &sum)) [[unlikely]]
    return offset < 0 ? kAllTime.start : kAllTime.end;
  return sum;
}

// How far from its prompt any event can lie that bears on a pair. Nested classes add their reaches.
Offsets reach_of(const SearchRequest& request);

}  // namespace corrow
