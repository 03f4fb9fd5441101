#pragma once

#include "search/exact/vetoes.h"
#include "search/search.h"

namespace corrow {

// The index of the list's first pair from `cursor` on, and the cursor of a pair.
size_t first_pair_from(const Listed& listed, Cursor cursor);
Cursor cursor_of_pair(const Listed& listed, size_t pair);

// At most kBlockRows of the list's pairs, as they are.
Tuples open_pairs(Reader& reader, const Listed& listed, size_t first, size_t count);

// Those of them that pass the search's own cuts and window, and Plan::listed_cut's share of `where`.
Candidates passing_pairs(Reader& reader, const Listed& listed, size_t first, size_t count);

}  // namespace corrow
