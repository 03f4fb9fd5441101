#pragma once

#include "search/pipeline/plan.h"

namespace corrow {

// Cuts that are cheap, and pass whatever `cut` does: limits on each of its stored columns by itself,
// where interval arithmetic proves any. It takes about 30 us a column.
std::vector<expr::Expression> screens_of(const expr::Expression& cut, const Plan& plan);

}  // namespace corrow
