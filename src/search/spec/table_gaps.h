#pragma once

#include "search/spec/spec.h"

namespace corrow {

// A table is NaN beyond its edges and in its empty cells, so a limit on it is also a cut on the places or
// times that it is by. This writes that cut beside the limit, which changes no event's outcome.
expr::Expression with_gaps_spelled_out(const expr::Expression& cut);

// Does that to a search's cuts, for live time, and likewise for each ShuttingTable. Throws kInput where a
// shifted probe would need its own time.
void spell_out_tables(SearchSpec& search);

}  // namespace corrow
