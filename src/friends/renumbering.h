#pragma once

#include <functional>

#include "index/segment_cache.h"
#include "index/timeline.h"

namespace corrow::dataset {

// Whether two snapshots' times show that each of these `numbers` of the run means another event in each: it
// has two times, and the other snapshot gives one of them to another number. The `numbers` ascend. `step` is
// called as the work goes on, and may throw.
bool are_all_renumbered(std::span<const uint64_t> numbers, uint32_t run, const Timeline& one,
                        const Timeline& other, SegmentCache& cache, const std::function<void()>& step);

}  // namespace corrow::dataset
