#pragma once

#include "cluster/context.h"

namespace corrow::cluster {

// Declares the stranded objects lost, so that neither repair nor the status waits for them. Nothing is
// deleted. Throws kConflict, and changes nothing, if a node that is down and not draining may have a part of
// one.
void write_off(Context context);
void undo_write_offs(Context context);

}  // namespace corrow::cluster
