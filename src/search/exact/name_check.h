#pragma once

#include "search/exact/plan.h"

namespace corrow {

// Holds a search's quantities and tables against the runs in its reach. Throws kInput if a quantity has the
// name of a column or reads one that is missing, or if a table lacks a run.
void check_names(const Plan& plan);

}  // namespace corrow
