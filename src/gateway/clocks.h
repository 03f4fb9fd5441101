#pragma once

#include "base/directory.h"
#include "membership/peers.h"

// The time by several machines' wall clocks. Nodes that share a machine share its clock, and count once.
namespace corrow {

void serve_clock(Peers& peers);

// The median of all that answer. This and the next throw kRetry if too few do.
Nanos median_clock(Peers& peers, const Directory& directory);

// A time that no two wrong clocks can move: one that three agree on, or else the median of five or more. It
// asks more than five only if some are away and the rest disagree.
Nanos agreed_clock(Peers& peers, const Directory& directory);

}  // namespace corrow
