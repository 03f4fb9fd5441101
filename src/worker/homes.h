#pragma once

#include "volumes/objects.h"
#include "volumes/roster.h"

namespace corrow {

// Puts some of a segment's holders in the order in which searches turn to them. The first is its home and the
// second its spare, and both keep it warm.
//
// The order follows from a hash of the segment and the holder, and a holder with more cores comes first more
// often. So all nodes agree on it without a word, and a new segment or a failed node changes no other's
// place. Any order gives the same answers.
Holders home_first(const Address& footer, Holders holders, const cluster::Roster& roster);

}  // namespace corrow
