#include "expr/analysis.h"

#include <algorithm>
#include <cmath>

#include "expr/estimate.h"

namespace corrow::expr {
namespace {

// Works back from a condition's outcome to the values that one input can have.
class Narrowing {
 public:
  Narrowing(const Input& input, const Assumptions& assumptions) : input_(input), assumptions_(assumptions) {}

  ValueSet given(const Node& condition, bool outcome) const {
    using enum Op;
    switch (condition.op) {
      case kAnd:
      case kOr: {
        bool needs_all = (condition.op == kAnd) == outcome;
        ValueSet values = needs_all ? ValueSet::anything() : ValueSet{};
        for (const NodePtr& operand : condition.operands)
          values = (needs_all ? intersect : unite)(values, given(*operand, outcome));
        return values;
      }
      case kNot:
        return given(*condition.operands[0], !outcome);
      case kBracketed:
        return intersect(given(*condition.operands[0], outcome),
                         given(*condition.operands[outcome ? 1 : 2], outcome));
      case kInput:
        return inside(condition, ValueSet::between(outcome, outcome));
      case kIsNan:
        return inside(*condition.operands[0], outcome ? ValueSet{.nan = true} : ValueSet{{Range{}}});
      case kLess:
      case kLessEqual:
      case kEqual:
      case kNotEqual:
      case kLessOrGreater:
        if (!estimate(condition, assumptions_).can_be(outcome)) return {};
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
  // What a comparison's outcome says of the input through its left or right operand.
  ValueSet side(const Node& comparison, bool outcome, bool left) const {
    const Node& subject = *comparison.operands[left ? 0 : 1];
    Estimate other = estimate(*comparison.operands[left ? 1 : 0], assumptions_);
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
    if (node.op == Op::kInput && node.input == input_) return values;
    if (node.op != Op::kAbs && node.op != Op::kNegate) return ValueSet::anything();
    ValueSet direct = node.op == Op::kAbs ? intersect(values, ValueSet::between(0, kInfinity, true)) : values;
    ValueSet mirrored{.nan = direct.nan};
    for (auto range = direct.ranges.rbegin(); range != direct.ranges.rend(); ++range)
      mirrored.ranges.push_back({-range->high, -range->low});
    return inside(*node.operands[0], node.op == Op::kAbs ? unite(direct, mirrored) : mirrored);
  }

  const Input& input_;
  const Assumptions& assumptions_;
};

// Estimates see only the hull of an assumption. Narrowing, which is slower, sees the gaps in it.
bool can_be(const Expression& cut, bool outcome, const Assumptions& assumptions) {
  return estimate(cut.root(), assumptions).can_be(outcome) &&
         std::ranges::none_of(assumptions, [&](const auto& assumed) {
           return assumed.second.ranges.size() > 1 &&
                  intersect(Narrowing(assumed.first, assumptions).given(cut.root(), outcome), assumed.second)
                      .empty();
         });
}

}  // namespace

ValueSet implied(const Expression& cut, const Input& input) {
  Estimate possible = possible_values(input);
  return intersect(Narrowing(input, {}).given(cut.root(), true), {{possible.range}, possible.nan});
}

bool can_pass(const Expression& cut, const Assumptions& assumptions) {
  return can_be(cut, true, assumptions);
}

bool can_fail(const Expression& cut, const Assumptions& assumptions) {
  return can_be(cut, false, assumptions);
}

}  // namespace corrow::expr
