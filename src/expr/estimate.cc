#include "expr/estimate.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/steps.h"
#include "expr/function_ranges.h"
#include "expr/interval_rules.h"
#include "expr/lengths.h"
#include "expr/ranks.h"

namespace corrow::expr {
namespace {

constexpr Range kNoNumber{kInfinity, -kInfinity};
constexpr uint64_t kStepsPerEstimate = 4;

Estimate both(const Estimate& a, const Estimate& b) {
  return {{std::max(a.range.low, b.range.low), std::min(a.range.high, b.range.high)}, a.nan && b.nan};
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

Estimate estimate_number(const Number& number) {
  const Range point{number.real, number.real};
  if (!number.integer) return {point, false};
  return {widened(point), false, true, static_cast<uint64_t>(number.whole()), number.whole()};
}

bool squares(const Node& node) {
  if (node.op != Op::kMultiply && node.op != Op::kPower) return false;
  const Node &left = *node.operands[0], &right = *node.operands[1];
  return node.op == Op::kPower ? right.op == Op::kNumber && right.number.real == 2
                               : left.op == Op::kInput && right.op == Op::kInput && left.input == right.input;
}

// Inputs are ordered by their sources, and these three lie together.
bool has_length(const Assumptions& assumptions) {
  const auto first = assumptions.lower_bound({.source = Source::kR});
  return first != assumptions.end() && first->first.source <= Source::kDistance;
}

}  // namespace

Operation::Operation(const Node& its_node) : node(&its_node), is_square(squares(its_node)) {}

Estimate possible_values(const Input& input) {
  switch (input.source) {
    case Source::kClass:
      return {{0, 1}, false};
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

Estimates::Estimates(const Assumptions& assumptions, bool keeps_all)
    : assumptions_(assumptions), finds_lengths_(has_length(assumptions)), keeps_all_(keeps_all) {}

Estimate Estimates::of(const Node& node, bool keeps) {
  take_steps(kStepsPerEstimate);
  if (node.op == Op::kNumber) return estimate_number(node.number);
  if (node.op == Op::kInput) return estimate_input(node.input, assumptions_);
  if (const auto known = kept_.find(&node); known != kept_.end()) return known->second;
  const std::optional<SquaredLength> length =
      finds_lengths_ && node.op == Op::kAdd ? SquaredLength::of(node) : std::nullopt;
  absl::InlinedVector<Estimate, 4> parts, operands;
  // A length's centre also lies below its operands, and may hold a length itself.
  if (length)
    for (const NodePtr& part : length->parts) parts.push_back(of(*part, /*keeps=*/true));
  for (const NodePtr& operand : node.operands) operands.push_back(of(*operand));
  Estimate result = interval_rules::apply(Operation(node), operands);
  if (length) {
    parts.push_back(result);
    result = interval_rules::apply(Operation(*length), parts);
  }
  if (keeps || keeps_all_) kept_.emplace(&node, result);
  return result;
}

Estimate estimate(const Node& node, const Assumptions& assumptions) {
  return Estimates(assumptions).of(node);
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

Estimator::Estimator(Expression expression) : expression_(std::move(expression)) {
  Places places;
  add(expression_.root(), places, /*finds_lengths=*/true);
}

void Estimator::add(const Node& node, Places& places, bool finds_lengths) {
  take_steps(kStepsPerEstimate);
  if (node.op == Op::kNumber) return steps_.push_back({.constant = estimate_number(node.number)});
  if (node.op == Op::kInput) {
    const auto [place, is_new] = places.try_emplace(node.input, inputs_.size());
    if (is_new) inputs_.push_back(node.input);
    return steps_.push_back({.input = place->second});
  }
  if (std::optional<SquaredLength> found = finds_lengths ? SquaredLength::of(node) : std::nullopt) {
    const auto length = std::make_shared<const SquaredLength>(*std::move(found));
    for (const NodePtr& part : length->parts) add(*part, places, finds_lengths);
    if (!length->is_plain()) add(node, places, /*finds_lengths=*/false);
    return steps_.push_back({Operation(*length), length->parts.size() + !length->is_plain(), length});
  }
  // A list is taken two at a time, so that the stack stays short.
  const bool is_list = node.op == Op::kAnd || node.op == Op::kOr;
  size_t pushed = 0;
  for (const NodePtr& operand : node.operands) {
    if (is_list && pushed == 2) steps_.push_back({Operation(node), std::exchange(pushed, 1)});
    add(*operand, places, finds_lengths);
    ++pushed;
  }
  steps_.push_back({Operation(node), pushed});
}

Estimate Estimator::run(std::span<const Estimate> inputs) const {
  take_steps(steps_.size());
  thread_local std::vector<Estimate> room;
  if (room.size() < steps_.size()) room.resize(steps_.size());
  Estimate* top = room.data();
  for (const Step& step : steps_) {
    top -= step.operands;
    if (step.pushes())
      *top = step.input ? inputs[*step.input] : step.constant;
    else
      *top = interval_rules::apply(step.operation, {top, step.operands});
    ++top;
  }
  return top[-1];
}

}  // namespace corrow::expr
