#pragma once

#include "membership/order.h"
#include "volumes/context.h"

namespace corrow::cluster {

// Declares the stranded objects lost, so that neither repair nor the status waits for them. Nothing is
// deleted. Throws kConflict, and changes nothing, if a node that is down and not draining may have a part of
// one. An undo takes back every write-off.
void write_off(Context context, const Order& order);

}  // namespace corrow::cluster
