#pragma once

#include "base/table.h"
#include "index/segment_cache.h"
#include "index/timeline.h"

namespace corrow {

// Rows [first, first + count) of a stored segment, every column, exactly as they were given.
Table read_rows(ByteSource& source, const SegmentInfo& segment, uint32_t first, uint32_t count);

// How many of the segment's rows lie before `time`. The first is nullopt unless that is none or all.
std::optional<uint32_t> rows_before_by_ends(const SegmentInfo& segment, Nanos time);
uint32_t rows_before(ByteSource& source, const SegmentInfo& segment, Nanos time);
using PieceReader = std::function<std::shared_ptr<const Buffer>(const PieceId&)>;
uint32_t rows_before(const Footer& footer, Nanos time, const PieceReader& read);

Nanos time_of_row(SegmentCache& cache, const SegmentInfo& segment, uint32_t row);

}  // namespace corrow
