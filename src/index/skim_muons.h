#pragma once

#include "index/skim_sample.h"

namespace corrow {

// What nearly all of a segment's largest events have, and most others lack. The narrower the box, the more
// cuts provably pass all of it. Empty if there are too few. A wrong guess only costs time.
//
// Only those count that lie outside `unmarked`, unless that is empty.
Box find_muons(const RowSample& sample, std::span<const ValueLimits> bounds, const SizeLadder& ladder,
               const Box& unmarked);

}  // namespace corrow
