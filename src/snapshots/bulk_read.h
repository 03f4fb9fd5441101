#pragma once

#include "index/timeline.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// As read_rows, but fetches the pieces together. A full segment has thousands, and a call for each would take
// far longer than decoding them.
Table read_rows_in_bulk(ObjectReader& reader, const SegmentInfo& segment, uint32_t first, uint32_t count);

// How many of the segment's rows to read at a time, so that wide ones take no more memory than others.
uint32_t rows_to_read(ObjectReader& reader, const SegmentInfo& segment);

}  // namespace corrow::dataset
