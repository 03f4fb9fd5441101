// A limit is worked out by the same float64 operation as the value. Rounding keeps order, so it holds as it
// is.
#include "expr/interval_rules.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "expr/function_ranges.h"
#include "expr/lengths.h"

namespace corrow::expr::interval_rules {
namespace {

// No limit is NaN.
struct Ranges {
  double low, high;
  bool nan;
};
// With what is known of its lowest 64 bits.
struct Integers : Ranges {
  uint64_t ones, bits;
  bool is_no_bool;
  bool is_wide;  // It may have higher ones, as a negative number does.
};

struct Operands {
  size_t size() const { return all.size(); }
  Integers operator[](size_t index) const {
    const Estimate& one = all[index];
    return {{one.range.low, one.range.high, one.nan},
            one.ones,
            static_cast<uint64_t>(one.bits),
            one.is_no_bool,
            one.bits >> 64 != 0};
  }

  std::span<const Estimate> all;
};

Estimate as_estimate(Ranges a) { return {{a.low, a.high}, a.nan}; }
Estimate as_estimate(Integers a) {
  return {{a.low, a.high}, a.nan, a.is_no_bool, a.ones, a.is_wide ? ~Wide{~a.bits} : Wide{a.bits}};
}

uint64_t all_bits_if(bool test) { return test ? UINT64_MAX : 0; }
Ranges pick(bool test, Ranges yes, Ranges no) { return test ? yes : no; }
Integers with_any_bits(Ranges value) { return {value, 0, UINT64_MAX, false, true}; }
Ranges or_nan(double low, double high) { return {low, high, true}; }
Ranges anything() { return or_nan(-kInfinity, kInfinity); }
Ranges no_number() { return or_nan(kInfinity, -kInfinity); }
Ranges truth(bool can_pass, bool can_fail) { return {(can_fail ? 0.0 : 1.0), (can_pass ? 1.0 : 0.0), false}; }

bool has_numbers(Ranges a) { return a.low <= a.high; }
bool holds(Ranges a, double value) { return a.low <= value && a.high >= value; }
double size_of(Ranges a) { return std::max(-a.low, a.high); }
bool is_endless(Ranges a) { return size_of(a) == kInfinity; }
// NaN in either operand gives NaN.
Ranges of_numbers(Ranges a, Ranges b, Ranges result) {
  return pick(has_numbers(a) && has_numbers(b), result, no_number());
}

Ranges widened(double low, double high, bool nan) {
  const Range wide = expr::widened({low, high});
  return {wide.low, wide.high, nan};
}

Ranges negated(Ranges a) { return {-a.high, -a.low, a.nan}; }

Ranges plus(Ranges a, Ranges b) {
  const bool cancels = std::isunordered(a.low + b.high, a.high + b.low);
  return of_numbers(a, b, pick(cancels, anything(), widened(a.low + b.low, a.high + b.high, a.nan || b.nan)));
}

// Where 0 meets infinity there is NaN, and the numbers beside it are 0.
double product(double a, double b) { return (std::isnan(a * b) ? 0.0 : a * b); }

Ranges times(Ranges a, Ranges b) {
  const double w = product(a.low, b.low), x = product(a.low, b.high), y = product(a.high, b.low),
               z = product(a.high, b.high);
  const bool nan = a.nan || b.nan || (holds(a, 0) && is_endless(b)) || (holds(b, 0) && is_endless(a));
  return of_numbers(
      a, b, widened(std::min(std::min(w, x), std::min(y, z)), std::max(std::max(w, x), std::max(y, z)), nan));
}

Ranges divided(Ranges left, Ranges right) {
  const bool turns = right.high < 0.0;
  const Ranges a = pick(turns, negated(left), left), b = pick(turns, negated(right), right);
  const Ranges quotient = widened(a.low / (a.low < 0.0 ? b.low : b.high),
                                  a.high / (a.high < 0.0 ? b.high : b.low), left.nan || right.nan);
  return of_numbers(a, b, pick(holds(b, 0) || (is_endless(a) && is_endless(b)), anything(), quotient));
}

double least_size(Ranges a) { return std::max(std::max(a.low, -a.high), 0.0); }
double squared(double a) { return a * a; }

Ranges magnitude(Ranges a) { return of_numbers(a, a, {least_size(a), size_of(a), a.nan}); }

Ranges lesser(Ranges a, Ranges b) {
  return of_numbers(a, b, {std::min(a.low, b.low), std::min(a.high, b.high), a.nan || b.nan});
}

Ranges square(Ranges a) {
  return of_numbers(a, a, widened(squared(least_size(a)), squared(size_of(a)), a.nan));
}

Ranges root(Ranges a) {
  return pick(has_numbers(a) && a.high >= 0.0,
              {std::sqrt(std::max(a.low, 0.0)), std::sqrt(a.high), a.nan || (a.low < 0.0)}, no_number());
}

template <bool kOrEqual>
Ranges less(Ranges a, Ranges b) {
  const bool numbers = has_numbers(a) && has_numbers(b);
  return truth(numbers && (kOrEqual ? a.low <= b.high : a.low < b.high),
               (numbers && (kOrEqual ? a.high > b.low : a.high >= b.low)) || a.nan || b.nan);
}

bool has_one_pattern(Integers a) { return ((a.bits ^ a.ones) == 0) && !a.is_wide; }

Ranges equal(Integers a, Integers b) {
  const bool numbers = has_numbers(a) && has_numbers(b);
  const bool same =
      numbers && a.low <= b.high && a.high >= b.low && (((~b.bits & a.ones) | (~a.bits & b.ones)) == 0);
  const bool differs =
      numbers && (a.low < b.high || a.high > b.low) && !(same && has_one_pattern(a) && has_one_pattern(b));
  return truth(same, differs || a.nan || b.nan);
}

Ranges opposite(Ranges test) { return truth(holds(test, 0), holds(test, 1)); }

Ranges less_or_greater(Integers a, Integers b) {
  const bool nan = a.nan || b.nan;
  a.nan = b.nan = false;
  const Ranges same = equal(a, b);
  return truth(holds(same, 0), holds(same, 1) || nan);
}

// One operand that is `kDecisive` decides: false for `and`, true for `or`.
template <bool kDecisive>
Ranges of_list(const Operands& all) {
  bool can_decide = false, can_abstain = true;
  for (size_t index = 0; index < all.size(); ++index) {
    can_decide = can_decide || holds(all[index], kDecisive);
    can_abstain = can_abstain && holds(all[index], !kDecisive);
  }
  can_decide = can_decide || !can_abstain;
  return kDecisive ? truth(can_decide, can_abstain) : truth(can_abstain, can_decide);
}

Ranges given(bool happens, Ranges a) {
  return pick(happens && has_numbers(a), a, {kInfinity, -kInfinity, happens});
}

Ranges chosen(Ranges test, Ranges yes, Ranges no) {
  const Ranges a = given(holds(test, 1), yes), b = given(holds(test, 0), no);
  return {std::min(a.low, b.low), std::max(a.high, b.high), a.nan || b.nan};
}

template <bool kLeft>
Integers shifted(Integers a, Ranges count) {
  const bool is_known = count.low == count.high && count.low >= 0.0 && count.low <= 63.0;
  const int places = is_known ? static_cast<int>(count.low) : 0;
  const double factor = std::ldexp(1.0, kLeft ? places : -places);
  const Ranges moved = widened(std::floor(a.low * factor), std::floor(a.high * factor), a.nan || count.nan);
  Integers result = with_any_bits(of_numbers(a, count, pick(is_known, moved, anything())));
  if (kLeft) return result;
  const uint64_t sign = all_bits_if(a.is_wide);
  result.bits = (((a.bits ^ sign) >> places) ^ sign) | all_bits_if(!is_known);
  result.is_wide = a.is_wide || !is_known;
  return result;
}

template <bool kAnd, class Bits>
Bits merged(Bits a, Bits b) {
  return kAnd ? a & b : a | b;
}

bool is_point(Ranges a) { return a.low == a.high && (std::abs(a.low) < kExactInFloat); }

// Between bools, `&`, `|` and `~` take a null for false.
Integers or_false(Integers a, bool is_no_bool) {
  const bool may_be_false = a.nan && !is_no_bool, numbers = has_numbers(a);
  a.low = may_be_false ? (numbers ? std::min(a.low, 0.0) : 0.0) : a.low;
  a.high = may_be_false ? (numbers ? std::max(a.high, 0.0) : 0.0) : a.high;
  a.ones = (~all_bits_if(may_be_false) & a.ones);
  return a;
}

template <bool kAnd>
Integers masked(Integers a, Integers b) {
  const bool is_no_bool = a.is_no_bool || b.is_no_bool;
  a = or_false(a, is_no_bool), b = or_false(b, is_no_bool);
  const uint64_t ones = merged<kAnd>(a.ones, b.ones), bits = merged<kAnd>(a.bits, b.bits);
  const bool is_wide = merged<kAnd>(a.is_wide, b.is_wide), nan = a.nan || b.nan;
  const Ranges by_bits = widened(static_cast<double>(ones), static_cast<double>(bits), nan);
  bool is_natural = !is_wide;
  double high = is_wide ? kInfinity : by_bits.high;
  if (kAnd) {
    is_natural = is_natural || a.low >= 0.0 || b.low >= 0.0;
    high = a.low >= 0.0 ? std::min(high, a.high) : high;
    high = b.low >= 0.0 ? std::min(high, b.high) : high;
  }
  const bool are_points = is_point(a) && is_point(b);
  const auto value = static_cast<double>(
      are_points ? merged<kAnd>(static_cast<int64_t>(a.low), static_cast<int64_t>(b.low)) : 0);
  const Ranges range =
      pick(are_points, {value, value, nan}, {(is_natural ? by_bits.low : -kInfinity), high, nan});
  return {of_numbers(a, b, range), ones, bits, is_no_bool, is_wide};
}

// That of a bool is 0 or 1.
Integers inverted(Integers a) {
  a = or_false(a, a.is_no_bool);
  const bool is_no_bool = a.is_no_bool || a.ones > 1 || a.low > 1.0 || a.high < 0.0;
  const Ranges flipped = widened(-1.0 - a.high, -1.0 - a.low, a.nan);
  const Ranges range =
      pick(is_no_bool, flipped, {std::min(flipped.low, 0.0), std::max(flipped.high, 1.0), a.nan});
  return {of_numbers(a, a, range), (~a.bits & (all_bits_if(is_no_bool) | 1)), ~a.ones, is_no_bool, true};
}

double squared(double x, double y, double z) { return x * x + y * y + z * z; }

// The distance for the middle of each range, give or take what the rest can change. Moving either point
// changes it by no more than that move. Turning the line by a small angle changes it by no more than that
// angle times the distance between the points.
Ranges line_distance(const Operands& of) {
  std::array<double, 3> d, u;
  double moved = 0.0, turned = 0.0;
  bool numbers = true, nan = false;
  for (size_t axis = 0; axis < 3; ++axis) {
    const Integers point = of[axis], through = of[3 + axis], along = of[6 + axis];
    const double low = point.low - through.high, high = point.high - through.low;
    d[axis] = (low + high) * 0.5;
    u[axis] = (along.low + along.high) * 0.5;
    moved += squared(high - low) * 0.25;
    turned += squared(along.high - along.low) * 0.25;
    numbers = numbers && has_numbers(point) && has_numbers(through) && has_numbers(along);
    nan = nan || point.nan || through.nan || along.nan;
  }
  const double apart = squared(d[0], d[1], d[2]), length = squared(u[0], u[1], u[2]);
  // Within these limits nothing overflows or underflows, and the angle is under 1.1 times its sine.
  const bool is_tame =
      (turned < length * 0.25) && (length > 1e-50) && length < 1e50 && (apart + moved < 1e50);
  const double middle = std::sqrt(
      squared(d[1] * u[2] - d[2] * u[1], d[2] * u[0] - d[0] * u[2], d[0] * u[1] - d[1] * u[0]) / length);
  constexpr double kRounding = 1e-9;
  const double error = std::sqrt(moved) * (1 + kRounding) +
                       std::sqrt(apart) * (1.1 * std::sqrt(turned / length) + kRounding) + kRounding;
  return pick(numbers,
              pick(is_tame, {std::max(middle - error, 0.0), middle + error, nan}, or_nan(0, kInfinity)),
              no_number());
}

// By the triangle inequality.
Ranges by_parts(const SquaredLength& sum, const Operands& parts) {
  const double longest = (SquaredLength::kLongest), slack = (1 / SquaredLength::kLongest);
  const double down = (1 - SquaredLength::kRounding), up = (1 + SquaredLength::kRounding);
  const Integers first = parts[0];
  Ranges length{first.low, first.high, first.nan};
  bool numbers = has_numbers(length);
  if (sum.is_midpoint) {
    // The distance may be NaN for a z that a midpoint's `rho` doesn't read.
    const Integers other = parts[1], distance = parts[2];
    const double apart = distance.nan ? kInfinity : distance.high;
    length.low = std::min(std::max(length.low, other.low), longest) * down - apart * 0.5 * up;
    length.high = (length.high + other.high) * 0.5;
    length.nan = length.nan || other.nan || !(length.high < longest);
    numbers = numbers && has_numbers(other);
  }
  double nearest = 0.0, furthest = 0.0;  // The centre, from the origin.
  bool is_tame = true;
  for (size_t part = sum.parts.size() - sum.centre_scales.size(); const double scale : sum.centre_scales) {
    const Integers value = parts[part++];
    nearest += squared(least_size(value) * scale);
    furthest += squared(size_of(value) * scale);
    is_tame = is_tame && has_numbers(value) && (size_of(value) * scale < longest);
    length.nan = length.nan || value.nan;
  }
  if (!sum.centre_scales.empty()) nearest = std::sqrt(nearest), furthest = std::sqrt(furthest);
  const double low = std::max(
      std::max(std::min(length.low, longest) * down - furthest * up, nearest * down - length.high * up) -
          slack,
      0.0);
  const double high = (length.high + furthest) * up + slack;
  const Ranges weighed{sum.weights.low * low * low,
                       (high < longest ? sum.weights.high * high * high : kInfinity), length.nan};
  return pick(numbers, pick(is_tame, weighed, anything()), no_number());
}

Ranges squared_length(const SquaredLength& sum, const Operands& of) {
  const Ranges a = by_parts(sum, of);
  if (of.size() == sum.parts.size()) return a;
  const Integers b = of[sum.parts.size()];
  return {std::max(a.low, b.low), std::min(a.high, b.high), a.nan && b.nan};
}

}  // namespace

Estimate apply(const Operation& operation, std::span<const Estimate> operands) {
  const Operands of{operands};
  if (operation.length) return as_estimate(squared_length(*operation.length, of));
  if (operation.is_square) return as_estimate(square(of[0]));
  // clang-format off
  using enum Op;
  switch (operation.node->op) {
    case kAnd: return as_estimate(of_list<false>(of));
    case kOr: return as_estimate(of_list<true>(of));
    case kNot: return as_estimate(opposite(of[0]));
    case kIsNan: return as_estimate(truth(of[0].nan, has_numbers(of[0])));
    case kLess: return as_estimate(less<false>(of[0], of[1]));
    case kLessEqual: return as_estimate(less<true>(of[0], of[1]));
    case kEqual: return as_estimate(equal(of[0], of[1]));
    case kNotEqual: return as_estimate(opposite(equal(of[0], of[1])));
    case kLessOrGreater: return as_estimate(less_or_greater(of[0], of[1]));
    case kWhere: return as_estimate(chosen(of[0], of[1], of[2]));
    case kLineDistance: return as_estimate(line_distance(of));
    case kAdd: return as_estimate(plus(of[0], of[1]));
    case kSubtract: return as_estimate(plus(of[0], negated(of[1])));
    case kMultiply: return as_estimate(times(of[0], of[1]));
    case kDivide: return as_estimate(divided(of[0], of[1]));
    case kNegate: return as_estimate(of_numbers(of[0], of[0], negated(of[0])));
    case kAbs: return as_estimate(magnitude(of[0]));
    case kSqrt: return as_estimate(root(of[0]));
    case kMin: return as_estimate(lesser(of[0], of[1]));
    case kMax: return as_estimate(negated(lesser(negated(of[0]), negated(of[1]))));
    case kBitAnd: return as_estimate(masked<true>(of[0], of[1]));
    case kBitOr: return as_estimate(masked<false>(of[0], of[1]));
    case kBitNot: return as_estimate(inverted(of[0]));
    case kShiftLeft: return as_estimate(shifted<true>(of[0], of[1]));
    case kShiftRight: return as_estimate(shifted<false>(of[0], of[1]));
    case kNumber: case kInput: case kFloorDivide: case kModulo: case kPower: case kInt: case kFloor:
    case kExp: case kLog: case kLog10: case kSin: case kCos: case kAsin: case kAcos: case kAtan: case kTanh:
    case kAtan2: case kLookup:
      break;
  }
  // clang-format on
  return estimate_function(*operation.node, operands);
}

}  // namespace corrow::expr::interval_rules
