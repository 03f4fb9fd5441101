#pragma once

#include "base/time_set.h"
#include "search/exact/plan.h"

namespace corrow {

// The times at which a probe pair could pass the search's cuts, given what they say of `run` and `time`.
// Throws kInput for a test of those, or of `event`, that marks out no stretches of time.
// With shifts, `delayed` is tested in the delayed event's place. All other cuts are in the prompt's.
TimeSet probe_times(const Plan& plan, expr::Subject place, Nanos dt);

}  // namespace corrow
