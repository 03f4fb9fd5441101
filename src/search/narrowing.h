#pragma once

#include "search/plan.h"
#include "search/search.h"

namespace corrow {

// Whether the scope lists so many runs, times or events that each node should hear only of its own.
bool narrowing_pays(const Plan& plan);

// The keys `runs`, `times` and `events` that the search has, cut down to the segments of `slices`.
Json scope_of(const Plan& plan, std::span<const Slice> slices);

}  // namespace corrow
