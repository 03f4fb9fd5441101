#pragma once

#include "search/pipeline/window.h"

namespace corrow {

// Each pair once for each shift that brings it into the search's window, in order of pair and then of shift.
// They come in the prompt's place.
Tuples under_shifts(const Tuples& pairs);

// The first step of a cut flow: the pairs in these spans, each once for each such shift, if the search has
// any.
uint64_t pairs_in_window(const Events& prompts, const Events& delayed, const Spans& spans);

}  // namespace corrow
