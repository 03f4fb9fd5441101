#pragma once

#include "gateway/scheduler.h"
#include "gateway/slice_call.h"

namespace corrow {

// The longest that a node works on one call. What it has not done by then goes back to the gateway, so a
// search whose gateway has gone stops by itself.
inline constexpr Duration kSliceCallTime = 250ms;

// Works through the call's slices on this node's cores, earliest first, until they are done, the call's time
// or bytes are spent, or it is abandoned. `search` is on `timeline`, whose segments may differ from the
// gateway's.
SliceReply run_slices(const SliceCall& call, const Search& search, const Timeline& timeline,
                      SegmentCache& cache, Scheduler& scheduler, const std::stop_token& abandoned);

}  // namespace corrow
