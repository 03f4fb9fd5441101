#pragma once

#include "index/skim_captures.h"

namespace corrow {

// A skim of pairs, by the levels of a ladder. Its delayed events are not huge.
struct PairSkim {
  size_t prompt_level;
  size_t delayed_level;
  size_t around_level;
  SkimRule rule;  // Without its sets of rows.
  bool is_beside_room = false;
  double share = 0;  // Of the calm rows, by a sample.
};

// Those that should spare searches the most, with about `room` of the calm rows in all. It knows no search,
// and takes most limits on size, time and distance as about equally likely. The most useful come first.
// `with_any_size` adds those for members with no threshold, which one ladder of a segment needs.
std::vector<PairSkim> choose_pair_skims(const RowSample& sample, const SizeLadder& ladder,
                                        std::span<const Capture> captures, uint32_t key, double room,
                                        bool with_any_size);

}  // namespace corrow
