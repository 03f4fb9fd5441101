#pragma once

#include "live/live_batch.h"

namespace corrow::dataset {

// Throws kConflict unless the batch's first `count` rows are all that is saved for their stretch of time,
// and any `since` within it is recorded time. `version`, `segments` and `recorded` are the live run's, after
// its first batch.
void compare_resent(ObjectReader& source, const LiveBatch& batch, size_t count, const pb::Version& version,
                    std::span<const SegmentInfo> segments, std::span<const Interval> recorded);

}  // namespace corrow::dataset
