#pragma once

#include "search/coarse/bounds.h"

namespace corrow::coarse {

// By the plan's columns, and in its types.
using KnownValues = std::vector<std::pair<size_t, Buffer>>;

// The entries' exact values in all of these columns, if the sketch tells them. It may for times, and for
// integers of few values. Otherwise none.
KnownValues known_values(const corrow::Plan& plan, const Bounds& bounds, const Entries& events,
                         const std::set<size_t>& columns);

}  // namespace corrow::coarse
