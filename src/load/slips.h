#pragma once

#include <functional>

#include "index/timeline.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// Whether two stored versions of a run, which have the same records under the same numbers, prove that
// numbers without one have gone to other events. A correction of times or values does not pass for that: the
// events must lie where others were saved, with those ones' gaps or all their values.
//
// `step` is called as the work goes on, and may throw.
bool have_slipped(ObjectReader& reader, std::span<const SegmentInfo> earlier,
                  std::span<const SegmentInfo> later, const std::function<void()>& step);

}  // namespace corrow::dataset
