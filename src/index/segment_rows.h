#pragma once

#include "base/table.h"
#include "index/row_source.h"
#include "index/timeline.h"

namespace corrow {

// For a segment of any format. It reads whole blocks, and keeps a reference to `footer`.
std::unique_ptr<RowSource> row_source(const Footer& footer, PieceReader read);

// Rows [first, first + count) of a stored segment, every column, exactly as they were given.
Table read_rows(ByteSource& source, const SegmentInfo& segment, uint32_t first, uint32_t count);
// What that reads beside the footer.
std::vector<Address> pieces_of_rows(const Footer& footer, uint32_t first, uint32_t count);

Nanos time_of_row(RowSource& rows, uint32_t row);

// How many of the segment's rows lie before `time`. The first is nullopt unless that is none or all.
std::optional<uint32_t> rows_before_by_ends(const SegmentInfo& segment, Nanos time);
uint32_t rows_before(ByteSource& source, const SegmentInfo& segment, Nanos time);
uint32_t rows_before(const Footer& footer, RowSource& rows, Nanos time);

}  // namespace corrow
