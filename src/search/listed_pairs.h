#pragma once

#include "search/scan.h"

namespace corrow {

// The pairs whose prompts lie from the start of some rows to before `end`.
struct ListedPairs {
  // Those that meet Plan::pair_condition, in order. Nullopt if no list has them.
  std::optional<Tuples> pairs;
  uint64_t end;
};

// Where a neighbour skim serves the pair, takes the pairs from its PairList, and so looks at no event that is
// in none. Makes progress through `rows`, which lie in one segment. Returns not many more than `most`.
ListedPairs listed_pairs(Reader& reader, RowRange rows, size_t most);

}  // namespace corrow
