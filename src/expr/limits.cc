#include "expr/limits.h"

#include <algorithm>
#include <cmath>

namespace corrow::expr {

Limits<double> real_limits(Op op, double constant, bool comes_first) {
  if (op == Op::kEqual) return {constant, constant};
  if (op == Op::kLess) constant = std::nextafter(constant, comes_first ? INFINITY : -INFINITY);
  return comes_first ? Limits<double>{constant, INFINITY} : Limits<double>{-INFINITY, constant};
}

Limits<Wide> whole_limits(Op op, const Number& constant, bool comes_first, const Bounds& bounds) {
  constexpr double kBeyond = 0x1p65;
  const double real = std::clamp(constant.real, -kBeyond, kBeyond);
  const bool is_whole = constant.integer && real == constant.real;
  const Wide below = is_whole ? constant.whole() : static_cast<Wide>(std::floor(real));
  const Wide above = is_whole ? constant.whole() : static_cast<Wide>(std::ceil(real));
  Limits<Wide> limits{bounds.low, bounds.high};
  if (op == Op::kEqual || comes_first) limits.low = std::max(bounds.low, op == Op::kLess ? below + 1 : above);
  if (op == Op::kEqual || !comes_first)
    limits.high = std::min(bounds.high, op == Op::kLess ? above - 1 : below);
  return limits.low <= limits.high ? limits : Limits<Wide>{1, 0};
}

Limits<float> narrowed(Limits<double> limits) {
  const auto low = static_cast<float>(limits.low), high = static_cast<float>(limits.high);
  return {low < limits.low ? std::nextafter(low, INFINITY) : low,
          high > limits.high ? std::nextafter(high, -INFINITY) : high};
}

Limits<double> squared(Limits<double> limits) {
  if (limits.high < 0 || limits.low > limits.high) return {1, 0};
  return {
      limits.low <= 0 ? 0 : std::nextafter(largest_square_within(std::nextafter(limits.low, 0)), INFINITY),
      largest_square_within(limits.high)};
}

double largest_square_within(double radius) {
  if (std::isinf(radius)) return radius;
  double square = radius * radius;
  while (std::sqrt(square) > radius) square = std::nextafter(square, 0);
  while (std::sqrt(std::nextafter(square, INFINITY)) <= radius) square = std::nextafter(square, INFINITY);
  return square;
}

}  // namespace corrow::expr
