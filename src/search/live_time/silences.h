#pragma once

#include "search/exact/scan.h"
#include "search/live_time/live_cells.h"

// A silence is a stretch of time without any event. If it is far longer than chance allows, the detector was
// off or its events are missing, whatever the run's recorded time says.
namespace corrow {

// Throws kInput if such a silence follows one of `rows` and lies in one of `cells`, unless that run's
// recorded time was declared with its events. The rows lie in one segment, and own the time `owned`.
void refuse_silences(Reader& reader, RowRange rows, Interval owned, std::span<const LiveCells::Cell> cells);

// The silences of over `longest` that meet `times`. They may be cut short outside those.
TimeSet silences_over(Reader& reader, Nanos longest, const TimeSet& times);

}  // namespace corrow
