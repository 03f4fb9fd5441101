#pragma once

#include "search/pipeline/thinning.h"

// Where a cut leaves a row in each tile, its later columns are read whole. So the member that is listed first
// may put off those parts until it has a partner in time. See journal/decisions/bulk.md.
namespace corrow {

// A member's own cut, in two.
struct LateTests {
  // For those of `role` in `times`, whose windows together have this length.
  LateTests(Reader& reader, size_t role, Interval times, double windows_length);

  Filter early;
  Filter late;
};

// Leaves those that pass Members::untested. False if none is left.
bool finish_tests(Members& members);

}  // namespace corrow
