#pragma once

#include "live_time/live_cells.h"
#include "live_time/steps.h"

namespace corrow {

// A run in which a friend's column has no value would have live time and no count. Throws kInput if such a
// run has pairs without the cuts on friends' columns. `plan` is that of `request`.
void require_friends_cover(const Plan& plan, Json request, const LiveCells& cells, const Ask& ask);

}  // namespace corrow
