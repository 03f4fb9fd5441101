#pragma once

#include <absl/functional/function_ref.h>

#include "search/pipeline/pager.h"

namespace corrow {

// For a plan with a near that picks all: makes a row of each pair with each event that the near sees, and
// gives the pager those that `sift` leaves. The pairs are in order, each with all its shifts.
void add_third_events(Tuples pairs, Pager& pager, absl::FunctionRef<void(Tuples& rows)> sift);

}  // namespace corrow
