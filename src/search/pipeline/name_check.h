#pragma once

#include "index/segment_cache.h"
#include "search/pipeline/plan.h"

namespace corrow {

// Where `run` is among the keys of a kLookup; their number, if it is not.
size_t run_key(const expr::Node& lookup);

// These throw kInput.

// What the snapshot's runs show to be wrong with the search's quantities and tables, used or not.
void check_names(const Plan& plan);

// Fails if the rows show that a friend does not fit a run in reach, or if the first events in scope would fit
// a table's bare edges far better if those were centimetres.
void check_by_rows(const Plan& plan, SegmentCache& cache);

}  // namespace corrow
