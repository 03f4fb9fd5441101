#pragma once

#include "expr/edges.h"
#include "expr/expression.h"

// Times are whole nanoseconds, so limits and bins that ask for more would miscount. Each is worked back
// through the arithmetic to the time that it limits: `dt / 1 ps - 500 <= 0` is `dt <= 500 ps`. A value that
// other columns enter asks for nothing, since they may hold the finer times.
namespace corrow::expr {

// Throws kInput if the outcome of `comparison` turns between two nanoseconds. As for a window, the last
// digits of a long limit, such as `1 s / 3`, ask for no such precision.
void refuse_limit_finer_than_times(const Node& comparison);

// From this width on, a nanosecond more or less changes a bin by under 1%.
inline constexpr double kLeastFreeBinWidth = 100;

// The width, in nanoseconds, of a bin of `value` that is narrower than that and no whole number of them, if
// any.
std::optional<double> uneven_bin_width(const Node& value, const Edges& edges);

}  // namespace corrow::expr
