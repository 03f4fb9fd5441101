#pragma once

#include "expr/analysis.h"

namespace corrow::expr {

// Holds every value that a node can have: interval arithmetic. A condition's values are 0 and 1.
struct Estimate {
  Range range;  // low > high if it is never a number.
  bool nan = true;
  Wide bits = -1;  // If it is an integer, it has no other bit.

  bool has_numbers() const { return range.low <= range.high; }
  bool can_be(bool truth) const { return range.low <= truth && truth <= range.high; }
};

// What `input` can be by its nature: a distance is never negative.
Estimate possible_values(const Input& input);

// Right whether the columns are integers, worked on exactly, or floats, rounded at each step.
Estimate estimate(const Node& node, const Assumptions& assumptions);

}  // namespace corrow::expr
