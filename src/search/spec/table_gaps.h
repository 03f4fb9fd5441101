#pragma once

#include "search/spec/spec.h"

namespace corrow {

// A table is NaN beyond its edges and in its empty cells, so a limit on it is also a cut on the places or
// times that it is by. So is a table in whose cells of 0 nothing can pass. For live time, this writes those
// cuts beside the search's own, which changes no event's outcome. Throws kInput where a shifted probe would
// need its own time.
void spell_out_tables(SearchSpec& search);

}  // namespace corrow
