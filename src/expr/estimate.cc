#include "expr/estimate.h"

#include <algorithm>
#include <cmath>
#include <functional>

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

Estimate bits(Op op, const Estimate& left, const Estimate& right) {
  auto is_point = [](const Range& r) {
    return r.low == r.high && std::abs(r.low) < kExactInFloat && r.low == std::floor(r.low);
  };
  const Range &a = left.range, &b = right.range;
  bool nan = left.nan || right.nan;
  if (op == Op::kShiftLeft || op == Op::kShiftRight) {
    if (!is_point(b) || b.low < 0 || b.low > 63) return {};
    int count = static_cast<int>(op == Op::kShiftLeft ? b.low : -b.low);
    return at_corners(left, right,
                      [&](double value, double) { return std::floor(std::ldexp(value, count)); });
  }
  if (is_point(a) && is_point(b)) {
    auto x = static_cast<int64_t>(a.low), y = static_cast<int64_t>(b.low);
    auto value = static_cast<double>(op == Op::kBitAnd ? x & y : x | y);
    return {{value, value}, nan};
  }
  if (op == Op::kBitOr || (a.low < 0 && b.low < 0)) return {{}, nan};
  return {{0, std::min(a.low < 0 ? kInfinity : a.high, b.low < 0 ? kInfinity : b.high)}, nan};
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
      Estimate product = at_corners(left, right, std::multiplies());
      product.nan |= (holds_zero(a) && !is_finite(b)) || (holds_zero(b) && !is_finite(a));
      return product;
    }
    case Op::kDivide:
      return holds_zero(b) ? Estimate{} : at_corners(left, right, std::divides());
    case Op::kPower:
      if (node.operands[1]->op != Op::kNumber || b != Range{2, 2}) return {};
      return at_corners(magnitude(left), magnitude(left), [](double x, double) { return x * x; });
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
    case Op::kShiftLeft:
    case Op::kShiftRight:
      return bits(node.op, left, right);
    case Op::kLineDistance:
      return {{0, kInfinity}};
    default:
      return {};
  }
}

Estimate estimate_input(const Input& input, const Assumptions& assumptions) {
  ValueSet values = possible_values(input);
  if (auto assumed = assumptions.find(input); assumed != assumptions.end())
    values = intersect(values, assumed->second);
  return {values.hull(), values.nan};
}

}  // namespace

ValueSet possible_values(const Input& input) {
  switch (input.source) {
    case Source::kClass:
      return ValueSet::between(0, 1);
    case Source::kR:
    case Source::kRho:
    case Source::kDistance:
      return ValueSet::between(0, kInfinity, true);
    case Source::kDt:
      return ValueSet::between(-0x1p63, 0x1p63);
    default:
      return ValueSet::anything();
  }
}

Estimate estimate(const Node& node, const Assumptions& assumptions) {
  std::vector<Estimate> operands;
  for (const NodePtr& operand : node.operands) operands.push_back(estimate(*operand, assumptions));
  auto any = [&](bool value) {
    return std::ranges::any_of(operands, [&](const Estimate& e) { return e.can_be(value); });
  };
  auto all = [&](bool value) {
    return std::ranges::all_of(operands, [&](const Estimate& e) { return e.can_be(value); });
  };
  switch (node.op) {
    case Op::kNumber: {
      Range point{node.number.real, node.number.real};
      return {node.number.integer ? widened(point) : point, false};
    }
    case Op::kInput:
      return estimate_input(node.input, assumptions);
    case Op::kAnd:
      return truth(all(true), any(false));
    case Op::kOr:
      return truth(any(true), all(false));
    case Op::kNot:
      return truth(all(false), all(true));
    case Op::kIsNan:
      return truth(operands[0].nan, operands[0].has_numbers());
    case Op::kLess:
    case Op::kLessEqual:
    case Op::kEqual:
    case Op::kNotEqual:
      return compare(node.op, operands[0], operands[1]);
    default:
      if (!std::ranges::all_of(operands, &Estimate::has_numbers)) return {};
      return arithmetic(node, operands.front(), operands.back());
  }
}

}  // namespace corrow::expr
