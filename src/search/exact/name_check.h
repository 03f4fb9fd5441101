#pragma once

#include "search/exact/plan.h"
#include "search/search.h"

namespace corrow {

class Reader;

// These throw kInput.

// What the snapshot's runs show to be wrong with the search's quantities and tables, used or not.
void check_names(const Plan& plan);

// Gives the plan its `key_checks`, and their roles.
void plan_key_checks(Plan& plan);
// Fails if a table lacks the keys of an event in reach of the slice's segment. Only the slice that starts the
// segment looks, so that the verdict doesn't depend on how the work is cut, nor on which events pass the
// cuts.
void check_keys(const Slice& slice, Reader& reader);

}  // namespace corrow
