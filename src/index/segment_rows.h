#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/table.h"
#include "index/timeline.h"

// Reads of a stored segment of any format that keep nothing.
namespace corrow {

// Is told of pieces before they are read one by one.
using Foresight = std::function<void(std::span<const Address>)>;

// Rows [first, first + count), every column, exactly as they were given.
Table read_rows(ByteSource& source, const SegmentInfo& segment, uint32_t first, uint32_t count,
                const Foresight& foresee = {});

// How many of the segment's rows lie before `time`. The first is nullopt unless that is none or all.
std::optional<uint32_t> rows_before_by_ends(const SegmentInfo& segment, Nanos time);
uint32_t rows_before(ByteSource& source, const SegmentInfo& segment, Nanos time);

}  // namespace corrow
