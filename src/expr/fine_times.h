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

// In nanoseconds, of those bins whose edges both come to a time.
std::vector<double> widths_in_time(const Node& value, const Edges& edges);

// Whether some bin of `value` spans less than a nanosecond.
bool has_bin_finer_than_times(const Node& value, const Edges& edges);

}  // namespace corrow::expr
