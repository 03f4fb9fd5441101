#pragma once

#include "live/lead_ins.h"
#include "live/live_batch.h"

namespace corrow::dataset {

// Throws kConflict unless the batch's first `count` rows are all that is saved for their stretch of time.
// `version` and `segments` are the live run's, after its first batch.
void compare_resent(ObjectReader& source, const LiveBatch& batch, size_t count, const pb::Version& version,
                    std::span<const SegmentInfo> segments);

// Throws kConflict if the batch's `since` would close a gap in the saved time, or open one.
void compare_resent_time(const LiveBatch& batch, Nanos watermark, std::span<const Interval> recorded,
                         const EarlierStart& earlier);

}  // namespace corrow::dataset
