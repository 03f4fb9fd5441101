#pragma once

#include "search/pipeline/vetoes.h"

namespace corrow {

// Each pair once for each shift that brings it into the search's window, in order of pair and then of shift,
// if it then passes `where`. They come in the prompt's place.
Candidates under_shifts(const Candidates& candidates);

// The first step of a cut flow, for pairs that lie within the plan's stretches. Each counts once for each
// such shift, if the search has any.
uint64_t pairs_in_window(const Tuples& pairs);
// The same without forming them.
uint64_t pairs_in_window(const Events& prompts, const Events& delayed, const Spans& spans);

}  // namespace corrow
