#include "expr/analysis.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <unordered_set>

#include "base/steps.h"
#include "expr/estimate.h"
#include "expr/lookup.h"

namespace corrow::expr {
namespace {

// Far more than one operator rounds by, in proportion to its operands.
constexpr double kRounding = 1e-12;
constexpr double kTiny = 1e-300;

// Holds every number that one rounded operator, on numbers as large as `size`, could take into `range`.
Range loosened(Range range, double size = 0) {
  auto slack = [&](double end) { return std::isinf(end) ? 0 : kRounding * (std::abs(end) + size) + kTiny; };
  constexpr double kLargest = std::numeric_limits<double>::max() * (1 - kRounding);
  return {std::min(range.low - slack(range.low), kLargest),
          std::max(range.high + slack(range.high), -kLargest)};
}

Range mirrored(Range range) { return {-range.high, -range.low}; }

// Holds every x for which x plus one of `other` is in `sum`.
Range summand(Range sum, Range other) {
  sum = loosened(sum);
  return {loosened({sum.low - other.high, 0}, std::abs(other.high)).low,
          loosened({0, sum.high - other.low}, std::abs(other.low)).high};
}

// The same for x times one of `other`, which are all of one sign.
Range factor(Range product, Range other) {
  if (other.low < 0) return mirrored(factor(product, mirrored(other)));
  const auto [low, high] = loosened(product);
  const double least = std::abs(other.low);
  return loosened({low / (low > 0 ? other.high : least), high / (high < 0 ? other.high : least)});
}

bool has_input(const Node& node, const Input* input) {
  take_steps();
  if (node.op == Op::kInput) return !input || node.input == *input;
  return std::ranges::any_of(node.operands, [&](const NodePtr& each) { return has_input(*each, input); });
}

// Which parts of an expression hold each of its inputs.
class Paths {
 public:
  using Nodes = std::unordered_set<const Node*>;

  explicit Paths(const Node& root) { add(root); }

  Nodes to(const Input& input) const {
    Nodes nodes;
    for (auto [leaf, end] = leaves_.equal_range(input); leaf != end; ++leaf) climb(leaf->second, nodes);
    return nodes;
  }

 private:
  void add(const Node& node) {
    take_steps(kStepsPerNode);
    if (node.op == Op::kInput) leaves_.emplace(node.input, &node);
    for (const NodePtr& operand : node.operands) {
      std::vector<const Node*>& parents = parents_[operand.get()];
      parents.push_back(&node);
      if (parents.size() == 1) add(*operand);
    }
  }

  void climb(const Node* node, Nodes& nodes) const {
    take_steps(kStepsPerNode);
    const auto parents = parents_.find(node);
    if (nodes.insert(node).second && parents != parents_.end())
      for (const Node* parent : parents->second) climb(parent, nodes);
  }

  static constexpr uint64_t kStepsPerNode = 10;

  std::multimap<Input, const Node*> leaves_;
  std::unordered_map<const Node*, std::vector<const Node*>> parents_;
};

// Works back from a condition's outcome to the values that one input can have.
class Narrowing {
 public:
  // Given the `paths` to the input, it looks at no other part, and so may miss that nothing passes at all.
  Narrowing(const Input& input, const Assumptions& assumptions, Estimates& estimates,
            const Paths::Nodes* paths = nullptr)
      : input_(input), assumptions_(assumptions), estimates_(estimates), paths_(paths) {}

  ValueSet in_passing_rows(const Node& cut) const {
    const Estimate possible = possible_values(input_);
    return intersect(given(cut, true), {{possible.range}, possible.nan});
  }

  ValueSet given(const Node& condition, bool outcome) const {
    using enum Op;
    take_steps(kStepsPerCondition);
    switch (condition.op) {
      case kAnd:
      case kOr: {
        bool needs_all = (condition.op == kAnd) == outcome;
        ValueSet values = needs_all ? ValueSet::anything() : ValueSet{};
        for (const NodePtr& operand : condition.operands) {
          take_steps(1 + values.ranges.size());
          if (paths_ && !reads(*operand) && needs_all) continue;
          values = (needs_all ? intersect : unite)(values, given(*operand, outcome));
          if (!needs_all && values.nan && values == ValueSet::anything()) break;
        }
        return values;
      }
      case kNot:
        return given(*condition.operands[0], !outcome);
      case kInput:
        return inside(condition, ValueSet::between(outcome, outcome));
      case kIsNan:
        return inside(*condition.operands[0], outcome ? ValueSet{.nan = true} : ValueSet{{Range{}}});
      case kLess:
      case kLessEqual:
      case kEqual:
      case kNotEqual:
      case kLessOrGreater:
        if (assumptions_.empty() && !reads(condition) && has_input(condition, nullptr)) break;
        if (!estimates_.of(condition).can_be(outcome)) return {};
        return intersect(side(condition, outcome, true), side(condition, outcome, false));
        // clang-format off
      case kNumber: case kAdd: case kSubtract: case kMultiply: case kDivide: case kFloorDivide:
      case kModulo: case kPower: case kNegate: case kBitAnd: case kBitOr: case kBitNot: case kShiftLeft:
      case kShiftRight: case kSqrt: case kAbs: case kMin: case kMax: case kInt: case kFloor: case kExp:
      case kLog: case kLog10: case kSin: case kCos: case kAsin: case kAcos: case kAtan: case kTanh:
      case kAtan2: case kWhere: case kLineDistance: case kLookup:
        break;
        // clang-format on
    }
    return ValueSet::anything();
  }

 private:
  static constexpr uint64_t kStepsPerCondition = 10;

  bool reads(const Node& node) const { return paths_ ? paths_->contains(&node) : has_input(node, &input_); }

  // What a comparison's outcome says of the input through its left or right operand.
  ValueSet side(const Node& comparison, bool outcome, bool left) const {
    const Node& subject = *comparison.operands[left ? 0 : 1];
    if (!reads(subject)) return ValueSet::anything();
    Estimate other = estimates_.of(*comparison.operands[left ? 1 : 0]);
    Op op = comparison.op;
    bool nan_gives_outcome = outcome == (op == Op::kNotEqual);
    if (nan_gives_outcome && other.nan) return ValueSet::anything();

    bool equal = outcome == (op == Op::kLessEqual || op == Op::kEqual);
    bool less = outcome == (op != Op::kEqual);
    bool greater = outcome == (op == Op::kNotEqual || op == Op::kLessOrGreater);
    if (!left) std::swap(less, greater);
    ValueSet values{.nan = nan_gives_outcome};
    auto [low, high] = other.range;
    if (other.has_numbers()) {
      if (less) values = unite(values, ValueSet::between(-kInfinity, equal ? high : next(high, -kInfinity)));
      if (equal) values = unite(values, ValueSet::between(low, high));
      if (greater) values = unite(values, ValueSet::between(equal ? low : next(low, kInfinity), kInfinity));
    }
    return inside(subject, values);
  }

  // Above 2^53, integers lie between one float64 and the next.
  static double next(double limit, double toward) {
    return std::abs(limit) < kExactInFloat ? std::nextafter(limit, toward) : limit;
  }

  // The input's values, given that `node` has one of `values`.
  ValueSet inside(const Node& node, const ValueSet& values) const {
    take_steps(kStepsPerCondition);
    if (node.op == Op::kInput && node.input == input_) return values;
    if (node.op == Op::kAbs || node.op == Op::kNegate) {
      const bool is_abs = node.op == Op::kAbs;
      const ValueSet direct = is_abs ? intersect(values, ValueSet::between(0, kInfinity, true)) : values;
      ValueSet opposite{.nan = direct.nan};
      for (const Range& range : direct.ranges | std::views::reverse)
        opposite.ranges.push_back(mirrored(range));
      return inside(*node.operands[0], is_abs ? unite(direct, opposite) : opposite);
    }
    ValueSet all = ValueSet::anything();
    for (size_t index = 0; takes_loose_limits() && index < node.operands.size(); ++index)
      if (const Node& operand = *node.operands[index]; reads(operand))
        if (const std::optional<ValueSet> own = of_operand(node, index, values))
          all = intersect(all, inside(operand, *own));
    return all;
  }

  // The others count, and their callers want no limit that is a little off.
  bool takes_loose_limits() const {
    return input_.source != Source::kDt && input_.name != "time" && input_.name != "run" &&
           input_.name != "event";
  }

  // Holds an operand's values, given that `node` has one of `values`.
  std::optional<ValueSet> of_operand(const Node& node, size_t index, const ValueSet& values) const {
    using enum Op;
    auto each = [&](auto of_range) {
      ValueSet own{.nan = values.nan};
      for (const Range& range : values.ranges) own = unite(own, {{of_range(range)}});
      return own;
    };
    if (Operation(node).is_square) {
      return each([](Range square) {
        const double most = loosened({0, std::sqrt(std::max(loosened(square).high, 0.0))}).high;
        return Range{-most, most};
      });
    }
    if (node.op == kSqrt && !values.nan) {
      return each([](Range root) {
        const double low = std::max(root.low, 0.0), high = std::max(root.high, 0.0);
        return loosened({low * low, high * high});
      });
    }
    const bool scales = node.op == kMultiply || (node.op == kDivide && index == 0);
    if (!scales && node.op != kAdd && node.op != kSubtract) return std::nullopt;

    const Node& beside = *node.operands[1 - index];
    const Estimate estimated = estimates_.of(beside);
    Range other = estimated.range;
    // A search is refused if a table lacks a key.
    const bool other_nan = beside.table && beside.table->axes.empty() ? beside.table->has_nan : estimated.nan;
    const bool is_finite = std::isfinite(other.low) && std::isfinite(other.high);
    if (!estimated.has_numbers() || (values.nan && (other_nan || !is_finite))) return std::nullopt;
    if (node.op == kAdd) return each([&](Range sum) { return known(summand(sum, other)); });
    if (node.op == kSubtract)
      return each(
          [&](Range gap) { return known(summand(index == 0 ? gap : mirrored(gap), mirrored(other))); });
    const bool has_zero = other.low <= 0 && 0 <= other.high;
    if (!is_finite || (other.low < 0 && 0 < other.high) || (has_zero && (values.nan || node.op == kDivide)))
      return std::nullopt;
    if (node.op == kDivide) other = {1 / other.high, 1 / other.low};
    return each([&](Range product) { return known(factor(product, other)); });
  }

  static Range known(Range range) {
    return {std::isnan(range.low) ? -kInfinity : range.low, std::isnan(range.high) ? kInfinity : range.high};
  }

  const Input& input_;
  const Assumptions& assumptions_;
  Estimates& estimates_;
  const Paths::Nodes* const paths_;
};

// Estimates see only the hull of an assumption. Narrowing, which is slower, sees the gaps in it.
bool can_be(const Expression& cut, bool outcome, const Assumptions& assumptions) {
  Estimates estimates(assumptions);
  return estimates.of(cut.root()).can_be(outcome) &&
         std::ranges::none_of(assumptions, [&](const auto& assumed) {
           return assumed.second.ranges.size() > 1 &&
                  intersect(Narrowing(assumed.first, assumptions, estimates).given(cut.root(), outcome),
                            assumed.second)
                      .empty();
         });
}

}  // namespace

ValueSet implied(const Expression& cut, const Input& input, const Assumptions& assumptions) {
  Estimates estimates(assumptions);
  return Narrowing(input, assumptions, estimates).in_passing_rows(cut.root());
}

std::vector<ValueSet> implied_each(const Expression& cut, std::span<const Input> inputs,
                                   const Assumptions& assumptions) {
  constexpr size_t kFewInputs = 8;
  std::vector<ValueSet> all;
  if (inputs.size() <= kFewInputs) {
    for (const Input& input : inputs) all.push_back(implied(cut, input, assumptions));
    return all;
  }
  Estimates estimates(assumptions, /*keeps_all=*/true);
  const Paths paths(cut.root());
  for (const Input& input : inputs) {
    const Paths::Nodes own = paths.to(input);
    all.push_back(Narrowing(input, assumptions, estimates, &own).in_passing_rows(cut.root()));
  }
  return all;
}

bool can_pass(const Expression& cut, const Assumptions& assumptions) {
  return can_be(cut, true, assumptions);
}

bool can_fail(const Expression& cut, const Assumptions& assumptions) {
  return can_be(cut, false, assumptions);
}

}  // namespace corrow::expr
