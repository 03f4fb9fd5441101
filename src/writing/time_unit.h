#pragma once

#include <span>

#include "snapshots/run_table.h"

namespace corrow::dataset {

struct RunTimes {
  uint32_t run = 0;
  uint64_t rows = 0;
  Interval span;
};

// Unix seconds, milliseconds or microseconds would pass for nanoseconds of January 1970, in a run that can't
// be deleted. Throws kInput if one of `runs`, which are about to join `table`, very likely has such times.
void refuse_coarse_times(std::span<const RunTimes> runs, const RunTable& table, Nanos now);

// Clock ticks can't be told from a simulation's nanoseconds, so the first run of a dataset whose times are no
// recent dates must state their unit. Throws kInput if one of `runs` is that.
void refuse_undated_times(std::span<const RunTimes> runs, const RunTable& table);

}  // namespace corrow::dataset
