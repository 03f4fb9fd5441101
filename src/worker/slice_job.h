#pragma once

#include "base/request_memory.h"
#include "worker/effort.h"
#include "worker/plans.h"
#include "worker/scheduler.h"
#include "worker/search_budget.h"
#include "worker/slice_call.h"

namespace corrow {

// The longest that a node works on a call, from its first turn, unless planning is slow. What is not done by
// then goes back to the gateway, so a search whose gateway has gone stops by itself. A call is never handed
// back before its first turn: it would lose its place in the queue, and in a long queue do so for ever.
inline constexpr Duration kSliceWorkTime = 500ms;
// A page that has begun is finished, since it has no result before then. One that takes this long is refused.
inline constexpr Duration kLongestPage = 10min;

// Works through the call's slices on this node's cores, earliest first, until they are done, the call's time
// or bytes are spent, or it is abandoned. The segments of `timeline` may differ from the gateway's.
SliceReply run_slices(const SliceCall& call, std::shared_ptr<const Timeline> timeline, Plans& plans,
                      SegmentCache& cache, Scheduler& scheduler, SearchBudget& budget,
                      std::shared_ptr<RequestMemory> memory, std::shared_ptr<Effort> effort,
                      const std::stop_token& abandoned);

}  // namespace corrow
