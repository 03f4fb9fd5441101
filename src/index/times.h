#pragma once

#include <limits>

#include "base/types.h"

namespace corrow {

inline constexpr Interval kAllTime{std::numeric_limits<Nanos>::min(), std::numeric_limits<Nanos>::max()};

// `time + offset`, held at the ends of kAllTime. No event lies at its end, so half-open windows stay exact.
inline Nanos shifted(Nanos time, Nanos offset) {
  Nanos sum = 0;
  if (__builtin_add_overflow(time, offset, &sum)) [[unlikely]]
    return offset < 0 ? kAllTime.start : kAllTime.end;
  return sum;
}

inline uint64_t time_between(Nanos earlier, Nanos later) {
  return static_cast<uint64_t>(later) - static_cast<uint64_t>(earlier);
}

}  // namespace corrow
