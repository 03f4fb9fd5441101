#pragma once

#include "search/spec/spec.h"

namespace corrow {

// One look or two, without `around`, that together see what `look` sees. Of two, the prompt's is first.
std::vector<LookSpec> sides_of(const LookSpec& look);

}  // namespace corrow
