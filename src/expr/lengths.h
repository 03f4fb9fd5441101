#pragma once

#include "expr/estimate.h"

namespace corrow::expr {

// A sum of squares that is a length written out by hand: `r`, `rho`, `distance`, or the `r` or `rho` of a
// pair's midpoint. It may be about another centre, and its axes may be stretched. Limits on x, y and z say
// little of such a sum, and limits on those lengths say much.
struct SquaredLength {
  // With lengths within this limit nothing overflows, and what underflows is less than its inverse.
  static constexpr double kLongest = 1e50;
  static constexpr double kRounding = 1e-12;  // Of up to kMaxDepth steps.

  static std::optional<SquaredLength> of(const Node& sum);

  // Whether the parts give it but for rounding, so that x, y and z have nothing to add.
  bool is_plain() const { return parts.size() == 1 && weights.low == weights.high; }

  // The lengths that it follows from, as inputs, and then the centre's coordinates.
  std::vector<NodePtr> parts;
  std::vector<double> centre_scales;
  Range weights{kInfinity, 0};  // Of the squares.
  bool is_midpoint = false;     // The lengths are then each member's, and their distance.
};

// 0, 1 or 2 for the column x, y or z.
std::optional<size_t> axis_of(const Node& node);

// Whether it is one event's value in a column, less another's.
bool is_difference_of_events(const Node& node);

}  // namespace corrow::expr
