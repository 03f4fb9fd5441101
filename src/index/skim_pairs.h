#pragma once

#include "index/skim_sample.h"

namespace corrow {

// A skim of pairs, by the levels of a ladder. Its delayed events are not huge.
struct PairSkim {
  size_t prompt_level;
  size_t delayed_level;
  size_t around_level;
  SkimRule rule;  // Without its sets of rows.
};

// Those that should spare searches the most, with about `room` of the calm rows in all. It knows no search,
// and takes most limits on size, time and distance as about equally likely. The most useful come first.
std::vector<PairSkim> choose_pair_skims(const RowSample& sample, const SizeLadder& ladder, uint32_t key,
                                        double room);

}  // namespace corrow
