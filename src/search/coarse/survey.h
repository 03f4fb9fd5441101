#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace corrow::coarse {

// Which vetoes may drop a pair. Vetoes share a bit if there are more than 16.
using Doubt = uint16_t;
inline Doubt doubt_of(size_t veto) { return 1 << veto % 16; }

// What the sketch says of the pairs whose prompts lie in some rows. Rows are the segment's.
struct Survey {
  struct Pair {
    uint32_t prompt;
    uint32_t delayed;
    Doubt doubts;
    bool is_sure;  // It passes the cuts, the window and `where`.
  };

  uint32_t end = 0;
  bool leaves_next =
      false;  // The prompts from `end` on are for the exact engine: they crowd, or lie at the edge.
  bool leaves_all = false;  // So are all that were asked for: nearly each would need its exact values.
  // For the exact engine, in the result's order.
  std::vector<Pair> open;
  // The others, if the search only counts: those that pass the window, then `where` too, and then each veto.
  // Only a cut flow has more than the last.
  std::vector<int64_t> passed;
};

}  // namespace corrow::coarse
