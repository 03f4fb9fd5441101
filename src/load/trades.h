#pragma once

#include "load/stretch.h"

namespace corrow::dataset {

// Events that lie within `close` of each other may have been numbered in another order. This finds a column
// whose changes are, for the most part, just its stored values in another order within such crowds.
// `matches` are in the order of the stored rows.
std::optional<Slip> find_trade(const StretchJudge& judge, Stretch matches, double close);

}  // namespace corrow::dataset
