#pragma once

#include "volumes/context.h"

namespace corrow::cluster {

// Keeps this node's disks good witnesses for a recovery. A disk that came empty counts as one once the node
// has caught up. If a recovery has ended without a disk that is now back, it asks for that to be read, and
// for the node's files to be reviewed again. Call it regularly, before the sweeper. Throws kRetry.
void keep_witnesses(Context context);

}  // namespace corrow::cluster
