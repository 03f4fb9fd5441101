#pragma once

#include "search/spec/spec.h"

namespace corrow {

// Readies a search's cuts for live time. A table is NaN beyond its edges and in its empty cells, so a limit
// on it is also a cut on the places or times that it is by. This writes that cut beside the limit, which
// changes no event's outcome. Throws kInput where that cut is on place and time at once, or where a shifted
// probe would need its own time. From kLevel6 on it does the same for tables_that_shut().
void spell_out_tables(SearchSpec& search, Level level);

// A look-up in whose cells of 0 no event can pass a cut, and perhaps none in its negative ones.
struct ShuttingTable {
  expr::Expression lookup;
  bool also_below = false;

  bool shuts(double value) const { return also_below ? value <= 0 : value == 0; }
};
std::vector<ShuttingTable> tables_that_shut(const expr::Expression& cut);

// Whether a test depends on both where and when an event lies, and on nothing else.
bool is_about_place_and_time(const expr::Expression& test);

}  // namespace corrow
