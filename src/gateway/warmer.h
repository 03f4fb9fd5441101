#pragma once

#include <thread>

#include "dataset/datasets.h"
#include "index/segment_cache.h"

namespace corrow {

// A thread that keeps the skims of this node's segments in its cache, newest first, as far as there is room.
// A search that moves here from a failed node then waits for no disk.
std::jthread keep_skims_warm(NodeId self, Datasets& datasets, ObjectReader& reader, SegmentCache& cache);

}  // namespace corrow
