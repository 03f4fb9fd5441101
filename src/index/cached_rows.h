#pragma once

#include "index/row_source.h"
#include "index/segment_cache.h"

namespace corrow {

// A segment's exact values, as a search reads them. Scattered rows stay in the cache, since each costs a read
// and analysts mostly want the same ones. Unless the segment `is_local`, its blocks are read whole, and stay
// too. Keeps references to `cache` and `footer`. `session` is asked only for a read, and may give null.
std::unique_ptr<RowSource> cached_rows(SegmentCache& cache, const Footer& footer, bool is_local,
                                       const std::function<ByteSource*()>& session);

}  // namespace corrow
