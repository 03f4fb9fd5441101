#pragma once

#include "search/spec/spec.h"

namespace corrow {

// One look or two, without `around`, that together see what `look` sees. Of two, the prompt's is first.
std::vector<LookSpec> sides_of(const LookSpec& look);

// One look without `around` that sees the same events, so that they come in order and once each.
LookSpec as_one_side(const LookSpec& look);

}  // namespace corrow
