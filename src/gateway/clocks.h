#pragma once

#include "base/directory.h"
#include "membership/peers.h"

// The time by several machines' wall clocks. Nodes that share a machine share its clock, and count once.
namespace corrow {

void serve_clock(Peers& peers);

// The median of all that answer. This and the next throw kRetry if too few do.
Nanos median_clock(Peers& peers, const Directory& directory);

// The median of five. It costs the same in a cluster of any size, and waits for no more once three agree.
Nanos agreed_clock(Peers& peers, const Directory& directory);

}  // namespace corrow
