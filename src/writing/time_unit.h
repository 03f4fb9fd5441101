#pragma once

#include "base/types.h"

// Unix seconds or clock ticks would pass for nanoseconds of 1970, in a run that can't be deleted.
namespace corrow::dataset {

// For events whose `time` is a bare number. Throws kInput unless the first is a date in nanoseconds.
void refuse_undated_events(uint32_t run, Nanos first_event, Nanos now);

// Throws kInput if a run of recent events has a `start`, from `since` or `live`, in a coarser unit.
void refuse_coarse_start(uint32_t run, Nanos start, Nanos first_event, Nanos now);

}  // namespace corrow::dataset
