#pragma once

#include "base/time_set.h"
#include "expr/expression.h"
#include "index/timeline.h"

namespace corrow {

// Those of `times` at which `cut`, which reads only runs and times, passes a probe with this `dt`. It is
// exact. Nullopt if that would take millions of stretches, or the cut has the time on both sides of an
// operator.
std::optional<TimeSet> times_where(const expr::Expression& cut, const Timeline& timeline,
                                   const TimeSet& times, Nanos dt);

// For each of `runs`, the value of an expression that reads only the run.
std::vector<double> values_by_run(const expr::Expression& value, std::span<const uint32_t> runs);

}  // namespace corrow
