#pragma once

#include "search/spec/implication.h"

// One cut or look that stands for several. Their classes are the same.
namespace corrow {

// Passes whatever any of `cuts` does, and reads no near output.
expr::Expression loosest(std::span<const expr::Expression> cuts, Classes classes);
// Passes what all of them do.
expr::Expression strictest(std::span<const expr::Expression> cuts, Classes classes);
// The conjuncts of `cut` that may fail where `hull` passes.
std::vector<expr::Expression> beyond(const expr::Expression& hull, const expr::Expression& cut,
                                     Classes classes);

// These have the same `around` and anchors. The first sees all that any does; the second only what all do.
LookSpec widest(std::span<const LookSpec* const> looks, Classes classes);
LookSpec narrowest(std::span<const LookSpec* const> looks, Classes classes);

}  // namespace corrow
