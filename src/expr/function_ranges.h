#pragma once

#include <cmath>

#include "expr/estimate.h"

// Interval arithmetic for what is more than a sum or a product.
namespace corrow::expr {

// Below 2^53 integer arithmetic is float arithmetic, and rounding keeps order, so limits worked out in
// float64 hold as they are. Above, an exact integer may lie a rounding or two outside.
inline Range widened(Range range) {
  auto outward = [](double limit, double sign) {
    bool doubtful = std::abs(limit) >= kExactInFloat && std::isfinite(limit);
    return doubtful ? limit + sign * std::abs(limit) * 0x1p-50 : limit;
  };
  return {outward(range.low, -1), outward(range.high, 1)};
}

// For an operation that is a function. Each takes tens of nanoseconds.
Estimate estimate_function(const Node& node, std::span<const Estimate> operands);

}  // namespace corrow::expr
