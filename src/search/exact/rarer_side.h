#pragma once

#include "search/exact/scan.h"

// Where delayed events are much rarer than prompts, it is cheaper to look back from each of them, and so to
// drop most prompts before pairing. Pairs are still formed from the prompt's side, in the result's order.
namespace corrow {

// The prompts of some rows, and the row before which they lie. In event order, unless only_tallies_singles().
struct PromptChunk {
  Events prompts;
  uint64_t end;
};

// Judges by the first blocks of `rows`, which lie in one segment.
bool delayed_is_rarer(Reader& reader, RowRange rows);

// Both make progress through `rows`. The second may leave out prompts that are in no pair.
PromptChunk all_prompts(Reader& reader, RowRange rows);
PromptChunk promising_prompts(Reader& reader, RowRange rows);

// Whether the search returns no rows and looks at no event but the prompt. A chunk is then in no order, and
// must be taken whole.
bool only_tallies_singles(const Plan& plan);

}  // namespace corrow
