#pragma once

#include "search/spec/spec.h"

namespace corrow {

// Readies a search's cuts for live time. A table is NaN beyond its edges and in its empty cells, so a limit
// on it is also a cut on the places or times that it is by. This writes that cut beside the limit, which
// changes no event's outcome. Throws kInput where that cut is on place and time at once, or where a shifted
// probe would need its own time. From kLevel6 on it does the same for tables_that_shut().
void spell_out_tables(SearchSpec& search, Level level);

// The look-ups in a test that have cells of 0, in which no event can pass it.
std::vector<expr::Expression> tables_that_shut(const expr::Expression& test);

// Whether a test depends on both where and when an event lies, and on nothing else.
bool is_about_place_and_time(const expr::Expression& test);

}  // namespace corrow
