#include "expr/estimate.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>
#include <ranges>

#include "expr/function_ranges.h"
#include "expr/lengths.h"
#include "expr/ranks.h"

namespace corrow::expr {
namespace {

constexpr Range kNoNumber{kInfinity, -kInfinity};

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

Estimate plus(const Estimate& left, const Range& other, bool nan) {
  const Range& own = left.range;
  if (std::isnan(own.low + other.high) || std::isnan(own.high + other.low)) return {};
  return {widened({own.low + other.low, own.high + other.high}), left.nan || nan};
}

Estimate times(const Estimate& left, const Estimate& right) {
  // Where 0 meets infinity there is NaN, and the numbers beside it are 0.
  Estimate product = at_corners(left, right, [](double x, double y) { return x == 0 || y == 0 ? 0 : x * y; });
  product.nan |= (holds_zero(left.range) && !is_finite(right.range)) ||
                 (holds_zero(right.range) && !is_finite(left.range));
  return product;
}

Estimate compare(Op op, const Estimate& left, const Estimate& right) {
  bool nan = left.nan || right.nan;
  bool numbers = left.has_numbers() && right.has_numbers();
  const Range &a = left.range, &b = right.range;
  bool less = numbers && a.low < b.high;
  bool greater = numbers && a.high > b.low;
  bool equal = numbers && a.low <= b.high && a.high >= b.low &&
               ((left.ones & ~right.bits) | (right.ones & ~left.bits)) == 0;
  if (equal && left.bits == left.ones && right.bits == right.ones) less = greater = false;
  if (op == Op::kLess) return truth(less, equal || greater || nan);
  if (op == Op::kLessEqual) return truth(less || equal, greater || nan);
  return op == Op::kEqual ? truth(equal, less || greater || nan) : truth(less || greater || nan, equal);
}

Estimate magnitude(const Estimate& value) {
  auto [low, high] = value.range;
  return {{std::max({low, -high, 0.0}), std::max(-low, high)}, value.nan};
}

Estimate square(const Estimate& value) {
  const auto [low, high] = magnitude(value).range;
  return {widened({low * low, high * high}), value.nan};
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
  Estimate result{.nan = left.nan || right.nan,
                  .is_no_bool = left.is_no_bool || right.is_no_bool,
                  .ones = combine(left.ones, right.ones),
                  .bits = combine(left.bits, right.bits)};
  if (is_point(a) && is_point(b)) {
    auto value = static_cast<double>(combine(static_cast<int64_t>(a.low), static_cast<int64_t>(b.low)));
    result.range = {value, value};
    return result;
  }
  if (result.bits >= 0) result.range = {0, widened({0, static_cast<double>(result.bits)}).high};
  for (const Range& side : {a, b})
    if (op == Op::kBitAnd && side.low >= 0) result.range = {0, std::min(result.range.high, side.high)};
  if (result.range.low >= 0) result.range.low = widened({static_cast<double>(result.ones), 0}).low;
  return result;
}

// That of a bool is 0 or 1.
Estimate inverted(const Estimate& value) {
  Estimate flipped{widened({-1 - value.range.high, -1 - value.range.low}), value.nan, true,
                   ~static_cast<uint64_t>(value.bits), ~Wide{value.ones}};
  if (value.is_no_bool || value.ones > 1 || value.range.low > 1 || value.range.high < 0) return flipped;
  return {{std::min(flipped.range.low, 0.0), std::max(flipped.range.high, 1.0)},
          value.nan,
          false,
          flipped.ones & 1,
          flipped.bits};
}

Estimate either(const Estimate& a, const Estimate& b) {
  return {{std::min(a.range.low, b.range.low), std::max(a.range.high, b.range.high)}, a.nan || b.nan};
}

Estimate both(const Estimate& a, const Estimate& b) {
  return {{std::max(a.range.low, b.range.low), std::min(a.range.high, b.range.high)}, a.nan && b.nan};
}

Estimate chosen(const Estimate& test, const Estimate& yes, const Estimate& no) {
  auto given = [&](bool outcome, const Estimate& value) {
    return test.can_be(outcome) && value.has_numbers() ? Estimate{value.range, value.nan}
                                                       : Estimate{kNoNumber, test.can_be(outcome)};
  };
  return either(given(true, yes), given(false, no));
}

// `left` and `right` both have numbers.
Estimate arithmetic(const Node& node, const Estimate& left, const Estimate& right) {
  const Range &a = left.range, &b = right.range;
  switch (node.op) {
    case Op::kAdd:
      return plus(left, b, right.nan);
    case Op::kSubtract:
      return plus(left, {-b.high, -b.low}, right.nan);
    case Op::kMultiply:
      return is_same_input(*node.operands[0], *node.operands[1]) ? square(left) : times(left, right);
    case Op::kDivide:
      return holds_zero(b) ? Estimate{} : at_corners(left, right, std::divides());
    case Op::kPower:
      return node.operands[1]->op == Op::kNumber && b == Range{2, 2} ? square(left)
                                                                     : estimate_power(left, right);
    case Op::kBitNot:
      return inverted(left);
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
      return estimate_function(node.op, left, right);
  }
}

Estimate estimate_input(const Input& input, const Assumptions& assumptions) {
  Estimate possible = possible_values(input);
  auto assumed = assumptions.find(input);
  if (assumed == assumptions.end()) return possible;
  Range hull = assumed->second.hull();
  return {{std::max(possible.range.low, hull.low), std::min(possible.range.high, hull.high)},
          possible.nan && assumed->second.nan,
          false,
          0,
          static_cast<int64_t>(assumed->second.bits)};
}

// One operand that is `decisive` decides: false for `and`, true for `or`.
Estimate estimate_list(std::span<const Estimate> operands, bool decisive) {
  bool can_decide = false;
  for (const Estimate& value : operands) {
    if (!value.can_be(!decisive)) return truth(decisive, !decisive);
    can_decide |= value.can_be(decisive);
  }
  return decisive ? truth(can_decide, true) : truth(true, can_decide);
}

// The distance for the middle of each range, give or take what the rest can change. Moving either point
// changes it by no more than that move. Turning the line by a small angle changes it by no more than that
// angle times the distance between the points.
Estimate line_distance(std::span<const Estimate> of) {
  if (!std::ranges::all_of(of, &Estimate::has_numbers)) return {kNoNumber};
  std::array<double, 3> d{}, u{};
  double moved = 0, turned = 0;
  for (size_t axis = 0; axis < 3; ++axis) {
    const Range &point = of[axis].range, &through = of[3 + axis].range, &along = of[6 + axis].range;
    const double low = point.low - through.high, high = point.high - through.low;
    d[axis] = (low + high) / 2;
    u[axis] = (along.low + along.high) / 2;
    moved += (high - low) * (high - low) / 4;
    turned += (along.high - along.low) * (along.high - along.low) / 4;
  }
  auto squared = [](double x, double y, double z) { return x * x + y * y + z * z; };
  const double apart = squared(d[0], d[1], d[2]), length = squared(u[0], u[1], u[2]);
  // Within these limits nothing overflows or underflows, and the angle is under 1.1 times its sine.
  if (!(turned < length / 4 && length > 1e-50 && length < 1e50 && apart + moved < 1e50))
    return {{0, kInfinity}};
  const double middle = std::sqrt(
      squared(d[1] * u[2] - d[2] * u[1], d[2] * u[0] - d[0] * u[2], d[0] * u[1] - d[1] * u[0]) / length);
  constexpr double kRounding = 1e-9;
  const double error = std::sqrt(moved) * (1 + kRounding) +
                       std::sqrt(apart) * (1.1 * std::sqrt(turned / length) + kRounding) + kRounding;
  return {{std::max(middle - error, 0.0), middle + error}, std::ranges::any_of(of, &Estimate::nan)};
}

Estimate estimate_number(const Number& number) {
  const Range point{number.real, number.real};
  if (!number.integer) return {point, false};
  return {widened(point), false, true, static_cast<uint64_t>(number.whole()), number.whole()};
}

// Of a node that is neither a number nor an input.
Estimate combine(const Node& node, std::span<const Estimate> operands) {
  switch (node.op) {
    case Op::kAnd:
    case Op::kOr:
      return estimate_list(operands, node.op == Op::kOr);
    case Op::kNot:
      return truth(operands[0].can_be(false), operands[0].can_be(true));
    case Op::kIsNan:
      return truth(operands[0].nan, operands[0].has_numbers());
    case Op::kLess:
    case Op::kLessEqual:
    case Op::kEqual:
    case Op::kNotEqual:
      return compare(node.op, operands[0], operands[1]);
    case Op::kWhere:
      return chosen(operands[0], operands[1], operands[2]);
    case Op::kLookup:
      return estimate_lookup(*node.table, operands);
    case Op::kLineDistance:
      return line_distance(operands);
    default: {
      const Estimate &left = operands.front(), &right = operands.back();
      if (left.has_numbers() && right.has_numbers()) return arithmetic(node, left, right);
      return node.op == Op::kPower ? estimate_power(left, right) : Estimate{kNoNumber};
    }
  }
}

absl::InlinedVector<Estimate, 4> estimate_each(const std::vector<NodePtr>& nodes,
                                               const Assumptions& assumptions) {
  absl::InlinedVector<Estimate, 4> all;
  for (const NodePtr& node : nodes) all.push_back(estimate(*node, assumptions));
  return all;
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
  if (node.op == Op::kNumber) return estimate_number(node.number);
  if (node.op == Op::kInput) return estimate_input(node.input, assumptions);
  if (node.op == Op::kBracketed) return estimate(*node.operands[0], assumptions);
  const Estimate direct = combine(node, estimate_each(node.operands, assumptions));
  auto is_length = [](const Input& input) {
    return input.source == Source::kR || input.source == Source::kRho || input.source == Source::kDistance;
  };
  if (node.op != Op::kAdd || std::ranges::none_of(assumptions | std::views::keys, is_length)) return direct;
  const std::optional<SquaredLength> length = SquaredLength::of(node);
  return length ? both(direct, length->estimate(estimate_each(length->parts(), assumptions))) : direct;
}

// By bisection, among limits at which an estimate proves that the cut fails.
Estimate proved_values(const Expression& cut, const Input& input, const Assumptions& assumptions) {
  const Estimator estimator(cut);
  std::vector<Estimate> inputs;
  for (const Input& each : estimator.inputs()) inputs.push_back(estimate_input(each, assumptions));
  const Estimate given = estimate_input(input, assumptions);
  const size_t own = std::ranges::find(estimator.inputs(), input) - estimator.inputs().begin();
  if (own == inputs.size()) return given;
  auto can_pass_with = [&](const Estimate& value) {
    inputs[own] = value;
    return estimator([&](size_t index) { return inputs[index]; }).can_be(true);
  };
  auto limit = [&](double side) {
    const double end = side > 0 ? given.range.high : given.range.low;
    auto fails_from = [&](Rank rank) {
      const double from = side * limit_at(rank);
      const Estimate beyond =
          both(given, {side > 0 ? Range{from, kInfinity} : Range{-kInfinity, from}, false});
      return !beyond.has_numbers() || !can_pass_with(beyond);
    };
    Rank open = -kLastRank, settled = kLastRank;
    if (!fails_from(settled)) return end;
    while (open + 1 < settled) {
      const Rank middle = std::midpoint(open, settled);
      (fails_from(middle) ? settled : open) = middle;
    }
    return side * std::min(limit_at(settled), side * end);
  };
  return {{limit(-1), limit(1)}, given.nan && can_pass_with({kNoNumber})};
}

Estimator::Estimator(Expression expression) : expression_(std::move(expression)) { add(expression_.root()); }

void Estimator::add(const Node& node) {
  if (node.op == Op::kNumber) return steps_.push_back({.constant = estimate_number(node.number)});
  if (node.op == Op::kInput) {
    const size_t index = std::ranges::find(inputs_, node.input) - inputs_.begin();
    if (index == inputs_.size()) inputs_.push_back(node.input);
    return steps_.push_back({.input = index});
  }
  if (node.op == Op::kBracketed) return add(*node.operands[0]);
  if (std::optional<SquaredLength> length = SquaredLength::of(node)) {
    for (const NodePtr& part : length->parts()) add(*part);
    if (!length->is_plain()) add_sum(node);
    return steps_.push_back({.length = std::make_shared<SquaredLength>(*std::move(length))});
  }
  for (const NodePtr& operand : node.operands) add(*operand);
  steps_.push_back({&node});
}

void Estimator::add_sum(const Node& node) {
  if (node.op == Op::kNumber || node.op == Op::kInput) return add(node);
  if (node.op == Op::kBracketed) return add_sum(*node.operands[0]);
  for (const NodePtr& operand : node.operands) add_sum(*operand);
  steps_.push_back({&node});
}

inline size_t Estimator::Step::operands() const {
  return node ? node->operands.size() : length ? length->parts().size() + !length->is_plain() : 0;
}

inline Estimate Estimator::Step::operator()(std::span<const Estimate> operands,
                                            std::span<const Estimate> inputs) const {
  if (node) return combine(*node, operands);
  if (!length) return input ? inputs[*input] : constant;
  const Estimate by_parts = length->estimate(operands.first(length->parts().size()));
  return length->is_plain() ? by_parts : both(by_parts, operands.back());
}

Estimator Estimator::within(std::span<const Estimate> all) const {
  Estimator folded;
  folded.expression_ = expression_;
  std::vector<Estimate> values;
  std::vector<size_t> starts;  // Of each value's steps.
  for (const Step& step : steps_) {
    const size_t first = values.size() - step.operands();
    const Estimate value = step(std::span(values).subspan(first), all);
    values.resize(first);
    values.push_back(value);
    starts.resize(first + 1, folded.steps_.size());
    const bool is_one = !value.nan && value.range.low == value.range.high;
    if (is_one) folded.steps_.resize(starts.back());
    folded.steps_.push_back(is_one ? Step{.constant = value} : step);
  }
  for (Step& step : folded.steps_) {
    if (!step.input) continue;
    const Input& input = inputs_[*step.input];
    step.input = std::ranges::find(folded.inputs_, input) - folded.inputs_.begin();
    if (step.input == folded.inputs_.size()) folded.inputs_.push_back(input);
  }
  return folded;
}

Estimate Estimator::run(std::span<const Estimate> inputs) const {
  thread_local std::vector<Estimate> room;
  if (room.size() < steps_.size()) room.resize(steps_.size());
  Estimate* top = room.data();
  for (const Step& step : steps_) {
    const size_t count = step.operands();
    top -= count;
    *top = step({top, count}, inputs);
    ++top;
  }
  return top[-1];
}

}  // namespace corrow::expr
