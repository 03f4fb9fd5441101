#pragma once

#include "expr/lookup.h"
#include "search/spec/entry.h"

namespace corrow {

// A table's values as they are given. A long double holds every float64 and every 64-bit integer.
using GivenValues = std::vector<long double>;

// Null if the table has none. Throws kInput.
const expr::Unit* unit_of(const SpecEntry& table);

// The values in ns, mm or MeV: each is just what the same number with that unit is in a cut. They are
// integers if all are whole nanoseconds, or if they have no unit, are whole, and are too large for a float64.
// Throws kInput if a value would not be exact.
expr::Cells cells_of(const GivenValues& values, const SpecEntry& table);

}  // namespace corrow
