#pragma once

#include <thread>

#include "dataset/datasets.h"
#include "index/segment_cache.h"

namespace corrow {

// A thread that keeps resident the skims of this node's segments, newest first, and then the edges that they
// borrow from other nodes, as far as there is room. A search that moves here then waits for no disk and no
// other node. It asks nothing of etcd.
std::jthread keep_skims_warm(NodeId self, Catalog& catalog, Datasets& datasets, ObjectReader& reader,
                             SegmentCache& cache);

}  // namespace corrow
