#pragma once

#include "search/pipeline/window.h"

namespace corrow {

// In a long window every member has partners in time, but few have one that is close. So if the delayed
// events are far the rarer, a walk back from each leaves out the members of which Plan::pair_condition can
// pass no pair. It does nothing if most prompts would stay. See journal/decisions/accidentals.md.
void keep_close_members(Events& prompts, Events& delayed);

}  // namespace corrow
