#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/types.h"

namespace corrow {

// A unit of work that has had this much must give way.
inline constexpr Duration kShortWork = 60ms;

// A search's size is the time that it needs of each core of a node. From this size on the search is dear: it
// waits in a line for the time that cheap searches leave, and no measure of a node's load counts it.
inline constexpr Duration kDear = 1s;
inline bool is_dear(Duration size) { return size >= kDear; }

// The size by which a search is ordered, if it has `had` some time and is `foreseen` to need so much in all.
// Dear searches come in classes of 1 s, 4 s, 16 s and so on, so that like ones keep the order of their
// coming. A class needs a sixteenth of its lower limit as proof. So a search that is wrongly taken for dear
// stays at the head of the line.
inline Duration ranked_size(Duration foreseen, Duration had) {
  if (!is_dear(foreseen)) return foreseen;
  Duration size = kDear;
  while (size < std::min(foreseen, 16 * had)) size *= 4;
  return size;
}

// Where a search stands in every node's order of work. Its gateway decides that, so all nodes agree.
struct Rank {
  Duration size{};                         // As ranked_size() gives it.
  Clock::time_point began = Clock::now();  // It travels as an age.
  // Among dear searches of one size, the least goes first. It is a time of day, which travels unchanged.
  Duration place = std::chrono::system_clock::now().time_since_epoch();
};

// Cheap searches go by this. Less work goes first, but only by so much that none waits for ever: for each
// doubling, by about the longest queue that a search is let into.
inline Clock::time_point due(const Rank& rank) {
  return rank.began + duration_cast<Duration>(2s * std::log2(1 + rank.size / 1.0ms));
}

// Sizes that differ by less are often just two guesses at one.
inline bool is_far_less(Duration size, Duration other) { return 4 * (size + 1ms) < other; }

// A node tells its waits for cheap searches in lanes by size: under 1 ms, 2 ms, 4 ms and so on.
inline constexpr size_t kLanes = 11;
inline size_t lane_of(Duration size) {
  return std::min<size_t>(std::bit_width(static_cast<uint64_t>(size / 1ms)), kLanes - 1);
}

// The one measure of a node, as cheap searches find it. It comes with each of the node's words on a call.
struct Pace {
  float stretch = 1;                     // As CorePace gives it.
  std::array<Duration, kLanes> waits{};  // That a new call would have, by lane.
};

}  // namespace corrow
