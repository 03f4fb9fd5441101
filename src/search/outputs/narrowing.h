#pragma once

#include "search/outputs/output.h"

namespace corrow {

// Whether the scope lists so many runs, times or events that each node should hear only of its own.
bool narrowing_pays(const Plan& plan);

// The part of a request that has the search's `runs`, `times` and `events`, cut down to what `output` uses
// for `slices`.
Json scope_of(const Plan& plan, const Output& output, std::span<const Slice> slices);
// The keys of the search that it replaces.
std::vector<const char*> narrowed_keys(const Plan& plan);

}  // namespace corrow
