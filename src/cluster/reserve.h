#pragma once

#include "volumes/context.h"

// The room that loads leave for the live run and for repair. See docs/deleting.md.
namespace corrow::cluster {

// What a node among so many machines keeps free on disks of that capacity, on which it stores so much.
uint64_t reserve_for(uint64_t capacity, uint64_t stored, size_t machines);

// Tells the catalog whether this node is down to its reserve, if that has changed. Throws kRetry.
void report_reserve(Context context);

// Throws kConflict if half of the nodes that take writes are, and more than may fail.
void require_room_for_loads(Context context);

}  // namespace corrow::cluster
