#include "expr/estimate.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "expr/lookup.h"

namespace corrow::expr {
namespace {

// Below 2^53 integer arithmetic is float arithmetic, and rounding keeps order, so limits worked out in
// float64 hold as they are. Above, an exact integer may lie a rounding or two outside.
Range widened(Range range) {
  auto outward = [](double limit, double sign) {
    bool doubtful = std::isfinite(limit) && std::abs(limit) >= kExactInFloat;
    return doubtful ? limit + sign * std::abs(limit) * 0x1p-50 : limit;
  };
  return {outward(range.low, -1), outward(range.high, 1)};
}

Estimate truth(bool can_pass, bool can_fail) { return {{can_fail ? 0.0 : 1.0, can_pass ? 1.0 : 0.0}, false}; }

bool holds_zero(const Range& range) { return range.low <= 0 && range.high >= 0; }
bool is_finite(const Range& range) { return std::isfinite(range.low) && std::isfinite(range.high); }

// For a function that is monotonic in each operand.
template <class Function>
Estimate at_corners(const Estimate& left, const Estimate& right, Function function) {
  Range range{kInfinity, -kInfinity};
  for (double a : {left.range.low, left.range.high}) {
    for (double b : {right.range.low, right.range.high}) {
      double value = function(a, b);
      if (std::isnan(value)) return {};
      range = {std::min(range.low, value), std::max(range.high, value)};
    }
  }
  return {widened(range), left.nan || right.nan};
}

Estimate compare(Op op, const Estimate& left, const Estimate& right) {
  bool nan = left.nan || right.nan;
  bool numbers = left.has_numbers() && right.has_numbers();
  const Range &a = left.range, &b = right.range;
  bool less = numbers && a.low < b.high;
  bool greater = numbers && a.high > b.low;
  bool equal = numbers && a.low <= b.high && a.high >= b.low;
  if (op == Op::kLess) return truth(less, equal || greater || nan);
  if (op == Op::kLessEqual) return truth(less || equal, greater || nan);
  return op == Op::kEqual ? truth(equal, less || greater || nan) : truth(less || greater || nan, equal);
}

Estimate magnitude(const Estimate& value) {
  auto [low, high] = value.range;
  return {{std::max({low, -high, 0.0}), std::max(-low, high)}, value.nan};
}

Estimate square(const Estimate& value) {
  return at_corners(magnitude(value), value, [](double a, double) { return a * a; });
}

bool is_same_input(const Node& left, const Node& right) {
  return left.op == Op::kInput && right.op == Op::kInput && left.input == right.input;
}

Estimate shift(Op op, const Estimate& value, const Estimate& count) {
  if (count.range.low != count.range.high || count.range.low < 0 || count.range.low > 63) return {};
  int places = static_cast<int>(count.range.low);
  int exponent = op == Op::kShiftLeft ? places : -places;
  Estimate shifted =
      at_corners(value, count, [&](double a, double) { return std::floor(std::ldexp(a, exponent)); });
  if (op == Op::kShiftRight) shifted.bits = value.bits >> places;
  return shifted;
}

Estimate mask(Op op, const Estimate& left, const Estimate& right) {
  auto combine = [&](auto a, auto b) { return op == Op::kBitAnd ? a & b : a | b; };
  auto is_point = [](const Range& r) { return r.low == r.high && std::abs(r.low) < kExactInFloat; };
  const Range &a = left.range, &b = right.range;
  Estimate result{.nan = left.nan || right.nan, .bits = combine(left.bits, right.bits)};
  if (is_point(a) && is_point(b)) {
    auto value = static_cast<double>(combine(static_cast<int64_t>(a.low), static_cast<int64_t>(b.low)));
    result.range = {value, value};
    return result;
  }
  if (result.bits >= 0) result.range = {0, widened({0, static_cast<double>(result.bits)}).high};
  for (const Range& side : {a, b})
    if (op == Op::kBitAnd && side.low >= 0) result.range = {0, std::min(result.range.high, side.high)};
  return result;
}

// `left` and `right` both have numbers.
Estimate arithmetic(const Node& node, const Estimate& left, const Estimate& right) {
  const Range &a = left.range, &b = right.range;
  switch (node.op) {
    case Op::kAdd:
      return at_corners(left, right, std::plus());
    case Op::kSubtract:
      return at_corners(left, right, std::minus());
    case Op::kMultiply: {
      if (is_same_input(*node.operands[0], *node.operands[1])) return square(left);
      // Where 0 meets infinity there is NaN, and the numbers beside it are 0.
      Estimate product =
          at_corners(left, right, [](double x, double y) { return x == 0 || y == 0 ? 0 : x * y; });
      product.nan |= (holds_zero(a) && !is_finite(b)) || (holds_zero(b) && !is_finite(a));
      return product;
    }
    case Op::kDivide:
      return holds_zero(b) ? Estimate{} : at_corners(left, right, std::divides());
    case Op::kPower:
      if (node.operands[1]->op != Op::kNumber || b != Range{2, 2}) return {};
      return square(left);
    case Op::kNegate:
      return {{-a.high, -a.low}, left.nan};
    case Op::kAbs:
      return magnitude(left);
    case Op::kSqrt:
      return {{std::sqrt(std::max(a.low, 0.0)), a.high < 0 ? -1 : std::sqrt(a.high)}, left.nan || a.low < 0};
    case Op::kMin:
      return {{std::min(a.low, b.low), std::min(a.high, b.high)}, left.nan || right.nan};
    case Op::kMax:
      return {{std::max(a.low, b.low), std::max(a.high, b.high)}, left.nan || right.nan};
    case Op::kBitAnd:
    case Op::kBitOr:
      return mask(node.op, left, right);
    case Op::kShiftLeft:
    case Op::kShiftRight:
      return shift(node.op, left, right);
    default:
      return {};
  }
}

Estimate estimate_input(const Input& input, const Assumptions& assumptions) {
  Estimate possible = possible_values(input);
  auto assumed = assumptions.find(input);
  if (assumed == assumptions.end()) return possible;
  Range hull = assumed->second.hull();
  return {{std::max(possible.range.low, hull.low), std::min(possible.range.high, hull.high)},
          possible.nan && assumed->second.nan,
          static_cast<int64_t>(assumed->second.bits)};
}

// One operand that is `decisive` decides: false for `and`, true for `or`.
Estimate estimate_list(const Node& node, bool decisive, const Assumptions& assumptions) {
  bool can_decide = false;
  for (const NodePtr& operand : node.operands) {
    Estimate value = estimate(*operand, assumptions);
    if (!value.can_be(!decisive)) return truth(decisive, !decisive);
    can_decide |= value.can_be(decisive);
  }
  return decisive ? truth(can_decide, true) : truth(true, can_decide);
}

}  // namespace

Estimate possible_values(const Input& input) {
  switch (input.source) {
    case Source::kClass:
      return truth(true, true);
    case Source::kR:
    case Source::kRho:
    case Source::kDistance:
      return {{0, kInfinity}};
    case Source::kDt:
      return {{-0x1p63, 0x1p63}, false};
    default:
      return {};
  }
}

Estimate estimate(const Node& node, const Assumptions& assumptions) {
  auto operand = [&](size_t i) { return estimate(*node.operands[i], assumptions); };
  switch (node.op) {
    case Op::kNumber: {
      Range point{node.number.real, node.number.real};
      return node.number.integer ? Estimate{widened(point), false, node.number.whole()}
                                 : Estimate{point, false};
    }
    case Op::kInput:
      return estimate_input(node.input, assumptions);
    case Op::kAnd:
    case Op::kOr:
      return estimate_list(node, node.op == Op::kOr, assumptions);
    case Op::kNot: {
      Estimate value = operand(0);
      return truth(value.can_be(false), value.can_be(true));
    }
    case Op::kIsNan: {
      Estimate value = operand(0);
      return truth(value.nan, value.has_numbers());
    }
    case Op::kLess:
    case Op::kLessEqual:
    case Op::kEqual:
    case Op::kNotEqual:
      return compare(node.op, operand(0), operand(1));
    case Op::kBracketed:
      return operand(0);
    case Op::kLookup:
      return {node.table->range};
    case Op::kLineDistance:
      return {{0, kInfinity}};
    default: {
      Estimate left = operand(0);
      Estimate right = node.operands.size() > 1 ? operand(1) : left;
      return left.has_numbers() && right.has_numbers() ? arithmetic(node, left, right) : Estimate{};
    }
  }
}

}  // namespace corrow::expr
