#pragma once

#include "load/crowds.h"

namespace corrow::dataset {

// The events of a crowd may have been numbered in another order. This finds a column whose changes are, for
// the most part, just its stored values in another order within crowds.
std::optional<Slip> find_trade(Crowds& crowds);

}  // namespace corrow::dataset
