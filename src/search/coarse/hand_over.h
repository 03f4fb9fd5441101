#pragma once

#include "search/coarse/pass.h"

namespace corrow::coarse {

// Whether the exact engine is the quicker for prompts outside bursts, if so many rows gave so many
// pairs.
bool is_better_exact(Pass& pass, size_t rows, size_t pairs);

}  // namespace corrow::coarse
