#pragma once

#include "volumes/context.h"

namespace corrow::cluster {

// For a node that starts. If none of the processes that the catalog shows as up is left, the cluster has been
// stopped or restored, and they are all marked down at once. Otherwise that is the survivors' business.
// Throws kRetry.
void notice_power_cut(Context context);

}  // namespace corrow::cluster
