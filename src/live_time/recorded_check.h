#pragma once

#include "live_time/live_cells.h"
#include "search/pipeline/scan.h"

// A search counts members wherever they lie, but only recorded time is live, and only good runs are good.
namespace corrow {

// All of the snapshot's.
TimeSet recorded_time(const Timeline& timeline);

// A run whose time nobody declared is recorded from its first event to its last, and truly began about a mean
// gap sooner and ended as much later. Throws kInput if `times` hold such an end of a run with few events.
void require_known_ends(const Timeline& timeline, const TimeSet& times);

// Throws kInput if one of `rows`, which lie in one segment, could be a prompt outside its run's recorded
// time and `off`.
void refuse_unrecorded_prompts(Reader& reader, RowRange rows, const TimeSet& off);

// Throws kInput if a prompt in `prompts` could have a delayed event in `unrecorded`.
void refuse_unrecorded_delayed(Reader& reader, const TimeSet& prompts, const TimeSet& unrecorded);

// Throws kInput if shifts take delayed events from times that the scope leaves out, and the search doesn't
// say whether they may. `delayed` holds the times of the probes whose delayed event can pass.
void refuse_shifts_out_of_scope(const Plan& plan, const LiveCells& cells, const TimeSet& delayed);

}  // namespace corrow
