#pragma once

#include "index/skim_sample.h"

namespace corrow {

// A peak in the sizes of the events that follow the largest ones, as neutrons' captures follow muons. The
// delayed events of most searches are such captures too, so it tells where their limits will lie.
struct Capture {
  double size;
  double delay;   // The mean, in nanoseconds.
  double weight;  // They add up to 1, and the more evident have more.
};

// By the ladder's first size. None, if none is evident. A wrong guess only costs time.
std::vector<Capture> find_captures(const RowSample& sample, const SizeLadder& ladder);

}  // namespace corrow
