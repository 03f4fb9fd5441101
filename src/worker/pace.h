#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/types.h"

namespace corrow {

// A search is short work for a node up to the first, and long from the second on. Between them that depends
// on what is usual there: see Forecast::short_work(). A unit that has had the first must give way.
inline constexpr Duration kShortWork = 60ms;
inline constexpr Duration kLongWork = 1s;

// Calls are in lanes by the work that they are expected to need: under 1 ms, 2 ms, 4 ms and so on to 64 ms,
// then more, then long work. Less work goes first, so a call waits for its own lane and for those before it.
inline constexpr size_t kLanes = 9;
inline size_t lane_of(Duration work) {
  if (work >= kLongWork) return kLanes - 1;
  return std::min<size_t>(std::bit_width(static_cast<uint64_t>(work / 1ms)), kLanes - 2);
}

// The one measure of a node. It comes with each of its words on a call.
struct Pace {
  float stretch = 1;                     // As CorePace gives it.
  std::array<Duration, kLanes> waits{};  // That a new call would have, by lane.
};

}  // namespace corrow
