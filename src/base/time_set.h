#pragma once

#include <span>
#include <vector>

#include "base/types.h"

namespace corrow {

// A set of times: intervals that ascend, and neither touch nor are empty.
using TimeSet = std::vector<Interval>;

// Adds `interval`, which starts no earlier than the last of `times`.
void extend(TimeSet& times, Interval interval);
// The union of `intervals`, which may come in any order, overlap or be empty.
TimeSet united(std::vector<Interval> intervals);
// The arguments of these ascend and don't overlap. None of `removed` is empty.
TimeSet common_times(std::span<const Interval> left, std::span<const Interval> right);
TimeSet times_without(std::span<const Interval> times, std::span<const Interval> removed);
bool holds(std::span<const Interval> times, Nanos time);
Nanos total_time(std::span<const Interval> times);

}  // namespace corrow
