#pragma once

#include "snapshots/snapshots.h"

namespace corrow::dataset {

// The download "stored_values": one batch of what a friend's run holds, whichever events its dataset has. It
// has the events with the least numbers from the key "from" on, and no rows once there are none.
std::unique_ptr<Download> stored_values(Context& context, Snapshots& snapshots, const Caller& caller,
                                        const Json& request);

}  // namespace corrow::dataset
