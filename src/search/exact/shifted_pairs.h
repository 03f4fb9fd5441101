#pragma once

#include "search/exact/vetoes.h"

namespace corrow {

// Each pair once for each shift that brings it into the search's window, in order of pair and then of shift,
// if it then passes `where`. They come in the prompt's place.
Candidates under_shifts(const Candidates& candidates, Page& page);

}  // namespace corrow
