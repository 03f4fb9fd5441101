#pragma once

#include <absl/functional/function_ref.h>

#include "search/pipeline/window.h"

namespace corrow {

// For windows that hold thousands of events, of which few are close. The anchors are put in cubes, and each
// cube gets a list of the events that come near any of its anchors.
struct Cells {
  Indices events;  // The lists, one after another. Each ascends.
  Indices first;   // For each anchor, what its cube's list has of its span.
  Indices end;
};

// Nullopt unless they would pay for a walk that compares places, and has yet to start. It has so many
// `events`, and leaves an anchor after `enough` matches.
std::optional<Cells> cells_for(const kernels::Walk& walk, size_t events, size_t enough,
                               absl::FunctionRef<void()> pause_point);

}  // namespace corrow
