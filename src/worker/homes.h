#pragma once

#include "cluster/objects.h"
#include "index/timeline.h"

namespace corrow {

// Every gateway sends a segment's work to the same holder, its home, so that just one node need keep what
// speeds it up. The other holders are spares, in a fixed order. That is the order of the volume's slots, less
// the nodes that are down or still lack some of it.
//
// For each segment, the node's place in that order: 0 for its home. Unset where it holds none.
std::vector<std::optional<size_t>> ranks_of(NodeId node, const Timeline& timeline, ObjectReader& reader);

}  // namespace corrow
