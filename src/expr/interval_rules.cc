// Highway compiles this file once for each instruction set, and picks one when the program runs.
//
// A limit is worked out by the same float64 operation as the value. Rounding keeps order, so it holds as it
// is.
#include "expr/interval_rules.h"

#include "expr/function_ranges.h"
#include "expr/lengths.h"

// Vectors without a size can't be members.
#define HWY_DISABLED_TARGETS                                                                      \
  (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2 | HWY_SCALAR | \
   HWY_ALL_SVE | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "expr/interval_rules.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::expr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using hn::IfThenElse;
using hn::Max;
using hn::Min;

constexpr hn::CappedTag<double, 8> kReals;
constexpr hn::RebindToUnsigned<decltype(kReals)> kWords;
constexpr hn::RebindToSigned<decltype(kReals)> kIntegers;
constexpr size_t kLanes = hn::MaxLanes(kReals);
using Reals = hn::Vec<decltype(kReals)>;
using Words = hn::Vec<decltype(kWords)>;
using Flags = hn::Mask<decltype(kReals)>;

HWY_INLINE Flags operator&(Flags a, Flags b) { return hn::And(a, b); }
HWY_INLINE Flags operator|(Flags a, Flags b) { return hn::Or(a, b); }
HWY_INLINE Flags operator~(Flags a) { return hn::Not(a); }
HWY_INLINE Flags flag(bool value) { return hn::SetMask(kReals, value); }
HWY_INLINE Reals real(double value) { return hn::Set(kReals, value); }
HWY_INLINE Words word(uint64_t value) { return hn::Set(kWords, value); }
HWY_INLINE Flags is_zero(Words words) { return hn::RebindMask(kReals, words == word(0)); }
HWY_INLINE Words all_bits_if(Flags flags) { return hn::VecFromMask(kWords, hn::RebindMask(kWords, flags)); }

// A vector of estimates. No limit is NaN.
struct Ranges {
  Reals low, high;
  Flags nan;
};
// With what is known of their bits, as in Estimates.
struct Integers : Ranges {
  Words ones, bits;
  Flags is_no_bool, is_wide;
};

HWY_INLINE Integers with_any_bits(Ranges value) {
  return {value, word(0), word(~0ULL), flag(false), flag(true)};
}
HWY_INLINE Ranges or_nan(double low, double high) { return {real(low), real(high), flag(true)}; }
HWY_INLINE Ranges anything() { return or_nan(-kInfinity, kInfinity); }
HWY_INLINE Ranges no_number() { return or_nan(kInfinity, -kInfinity); }
HWY_INLINE Ranges pick(Flags test, Ranges yes, Ranges no) {
  return {IfThenElse(test, yes.low, no.low), IfThenElse(test, yes.high, no.high),
          (test & yes.nan) | (~test & no.nan)};
}
HWY_INLINE Ranges truth(Flags can_pass, Flags can_fail) {
  return {hn::IfThenZeroElse(can_fail, real(1)), hn::IfThenElseZero(can_pass, real(1)), flag(false)};
}

HWY_INLINE Flags has_numbers(Ranges a) { return a.low <= a.high; }
HWY_INLINE Flags holds(Ranges a, double value) { return (a.low <= real(value)) & (a.high >= real(value)); }
HWY_INLINE Reals size_of(Ranges a) { return Max(hn::Neg(a.low), a.high); }
HWY_INLINE Flags is_endless(Ranges a) { return size_of(a) == real(kInfinity); }
// NaN in either operand gives NaN.
HWY_INLINE Ranges of_numbers(Ranges a, Ranges b, Ranges result) {
  return pick(has_numbers(a) & has_numbers(b), result, no_number());
}

HWY_NOINLINE void widen_lanes(std::span<double, kLanes> lows, std::span<double, kLanes> highs) {
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const Range wide = expr::widened({lows[lane], highs[lane]});
    lows[lane] = wide.low, highs[lane] = wide.high;
  }
}

HWY_INLINE Ranges widened(Reals low, Reals high, Flags nan) {
  if (HWY_LIKELY(hn::AllFalse(kReals, Max(hn::Neg(low), high) >= real(kExactInFloat))))
    return {low, high, nan};
  std::array<double, kLanes> lows, highs;
  hn::StoreU(low, kReals, lows.data()), hn::StoreU(high, kReals, highs.data());
  widen_lanes(lows, highs);
  return {hn::LoadU(kReals, lows.data()), hn::LoadU(kReals, highs.data()), nan};
}

HWY_INLINE Ranges negated(Ranges a) { return {hn::Neg(a.high), hn::Neg(a.low), a.nan}; }

HWY_INLINE Ranges plus(Ranges a, Ranges b) {
  const Flags cancels = hn::IsEitherNaN(a.low + b.high, a.high + b.low);
  return of_numbers(a, b, pick(cancels, anything(), widened(a.low + b.low, a.high + b.high, a.nan | b.nan)));
}

// Where 0 meets infinity there is NaN, and the numbers beside it are 0.
HWY_INLINE Reals product(Reals a, Reals b) { return hn::IfThenZeroElse(hn::IsNaN(a * b), a * b); }

HWY_INLINE Ranges times(Ranges a, Ranges b) {
  const Reals w = product(a.low, b.low), x = product(a.low, b.high), y = product(a.high, b.low),
              z = product(a.high, b.high);
  const Flags nan = a.nan | b.nan | (holds(a, 0) & is_endless(b)) | (holds(b, 0) & is_endless(a));
  return of_numbers(a, b, widened(Min(Min(w, x), Min(y, z)), Max(Max(w, x), Max(y, z)), nan));
}

HWY_INLINE Ranges divided(Ranges left, Ranges right) {
  const Flags turns = right.high < real(0);
  const Ranges a = pick(turns, negated(left), left), b = pick(turns, negated(right), right);
  const Ranges quotient = widened(a.low / IfThenElse(a.low < real(0), b.low, b.high),
                                  a.high / IfThenElse(a.high < real(0), b.high, b.low), left.nan | right.nan);
  return of_numbers(a, b, pick(holds(b, 0) | (is_endless(a) & is_endless(b)), anything(), quotient));
}

HWY_INLINE Reals least_size(Ranges a) { return Max(Max(a.low, hn::Neg(a.high)), real(0)); }
HWY_INLINE Reals squared(Reals a) { return a * a; }

HWY_INLINE Ranges magnitude(Ranges a) { return of_numbers(a, a, {least_size(a), size_of(a), a.nan}); }

HWY_INLINE Ranges lesser(Ranges a, Ranges b) {
  return of_numbers(a, b, {Min(a.low, b.low), Min(a.high, b.high), a.nan | b.nan});
}

HWY_INLINE Ranges square(Ranges a) {
  return of_numbers(a, a, widened(squared(least_size(a)), squared(size_of(a)), a.nan));
}

HWY_INLINE Ranges root(Ranges a) {
  return pick(has_numbers(a) & (a.high >= real(0)),
              {hn::Sqrt(Max(a.low, real(0))), hn::Sqrt(a.high), a.nan | (a.low < real(0))}, no_number());
}

template <bool kOrEqual>
HWY_INLINE Ranges less(Ranges a, Ranges b) {
  const Flags numbers = has_numbers(a) & has_numbers(b);
  return truth(numbers & (kOrEqual ? a.low <= b.high : a.low < b.high),
               (numbers & (kOrEqual ? a.high > b.low : a.high >= b.low)) | a.nan | b.nan);
}

HWY_INLINE Flags has_one_pattern(Integers a) { return is_zero(a.bits ^ a.ones) & ~a.is_wide; }

HWY_INLINE Ranges equal(Integers a, Integers b) {
  const Flags numbers = has_numbers(a) & has_numbers(b);
  const Flags same = numbers & (a.low <= b.high) & (a.high >= b.low) &
                     is_zero(hn::AndNot(b.bits, a.ones) | hn::AndNot(a.bits, b.ones));
  const Flags differs =
      numbers & ((a.low < b.high) | (a.high > b.low)) & ~(same & has_one_pattern(a) & has_one_pattern(b));
  return truth(same, differs | a.nan | b.nan);
}

HWY_INLINE Ranges opposite(Ranges test) { return truth(holds(test, 0), holds(test, 1)); }

HWY_INLINE Ranges less_or_greater(Integers a, Integers b) {
  const Flags nan = a.nan | b.nan;
  a.nan = b.nan = flag(false);
  const Ranges same = equal(a, b);
  return truth(holds(same, 0), holds(same, 1) | nan);
}

// One operand that is `kDecisive` decides: false for `and`, true for `or`.
template <bool kDecisive, class Operands>
HWY_INLINE Ranges of_list(Operands all) {
  Flags can_decide = flag(false), can_abstain = flag(true);
  for (size_t index = 0; index < all.size(); ++index) {
    can_decide = can_decide | holds(all[index], kDecisive);
    can_abstain = can_abstain & holds(all[index], !kDecisive);
  }
  can_decide = can_decide | ~can_abstain;
  return kDecisive ? truth(can_decide, can_abstain) : truth(can_abstain, can_decide);
}

HWY_INLINE Ranges given(Flags happens, Ranges a) {
  return pick(happens & has_numbers(a), a, {real(kInfinity), real(-kInfinity), happens});
}

HWY_INLINE Ranges chosen(Ranges test, Ranges yes, Ranges no) {
  const Ranges a = given(holds(test, 1), yes), b = given(holds(test, 0), no);
  return {Min(a.low, b.low), Max(a.high, b.high), a.nan | b.nan};
}

template <bool kLeft>
HWY_INLINE Integers shifted(Integers a, Ranges count) {
  const Flags is_known = (count.low == count.high) & (count.low >= real(0)) & (count.low <= real(63));
  const Words places = hn::BitCast(kWords, hn::ConvertTo(kIntegers, hn::IfThenElseZero(is_known, count.low)));
  const Words one = hn::BitCast(kWords, real(1)), exponent = hn::ShiftLeft<52>(places);
  const Reals factor = hn::BitCast(kReals, kLeft ? one + exponent : one - exponent);
  const Ranges moved = widened(hn::Floor(a.low * factor), hn::Floor(a.high * factor), a.nan | count.nan);
  Integers result = with_any_bits(of_numbers(a, count, pick(is_known, moved, anything())));
  if (kLeft) return result;
  const Words sign = all_bits_if(a.is_wide);
  result.bits = (hn::Shr(a.bits ^ sign, places) ^ sign) | all_bits_if(~is_known);
  result.is_wide = a.is_wide | ~is_known;
  return result;
}

template <bool kAnd, class Bits>
HWY_INLINE Bits merged(Bits a, Bits b) {
  return kAnd ? a & b : a | b;
}

HWY_INLINE Flags is_point(Ranges a) { return (a.low == a.high) & (hn::Abs(a.low) < real(kExactInFloat)); }

// Between bools, `&`, `|` and `~` take a null for false.
HWY_INLINE Integers or_false(Integers a, Flags is_no_bool) {
  const Flags may_be_false = a.nan & ~is_no_bool, numbers = has_numbers(a);
  a.low = IfThenElse(may_be_false, hn::IfThenElseZero(numbers, Min(a.low, real(0))), a.low);
  a.high = IfThenElse(may_be_false, hn::IfThenElseZero(numbers, Max(a.high, real(0))), a.high);
  a.ones = hn::AndNot(all_bits_if(may_be_false), a.ones);
  return a;
}

template <bool kAnd>
HWY_INLINE Integers masked(Integers a, Integers b) {
  const Flags is_no_bool = a.is_no_bool | b.is_no_bool;
  a = or_false(a, is_no_bool), b = or_false(b, is_no_bool);
  const Words ones = merged<kAnd>(a.ones, b.ones), bits = merged<kAnd>(a.bits, b.bits);
  const Flags is_wide = merged<kAnd>(a.is_wide, b.is_wide), nan = a.nan | b.nan;
  const Ranges by_bits = widened(hn::ConvertTo(kReals, ones), hn::ConvertTo(kReals, bits), nan);
  Flags is_natural = ~is_wide;
  Reals high = IfThenElse(is_wide, real(kInfinity), by_bits.high);
  if (kAnd) {
    is_natural = is_natural | (a.low >= real(0)) | (b.low >= real(0));
    high = IfThenElse(a.low >= real(0), Min(high, a.high), high);
    high = IfThenElse(b.low >= real(0), Min(high, b.high), high);
  }
  const Reals value =
      hn::ConvertTo(kReals, merged<kAnd>(hn::ConvertTo(kIntegers, a.low), hn::ConvertTo(kIntegers, b.low)));
  const Ranges range = pick(is_point(a) & is_point(b), {value, value, nan},
                            {IfThenElse(is_natural, by_bits.low, real(-kInfinity)), high, nan});
  return {of_numbers(a, b, range), ones, bits, is_no_bool, is_wide};
}

// That of a bool is 0 or 1.
HWY_INLINE Integers inverted(Integers a) {
  a = or_false(a, a.is_no_bool);
  const Flags is_no_bool =
      a.is_no_bool | ~is_zero(hn::ShiftRight<1>(a.ones)) | (a.low > real(1)) | (a.high < real(0));
  const Ranges flipped = widened(real(-1) - a.high, real(-1) - a.low, a.nan);
  const Ranges range =
      pick(is_no_bool, flipped, {Min(flipped.low, real(0)), Max(flipped.high, real(1)), a.nan});
  return {of_numbers(a, a, range), hn::AndNot(a.bits, all_bits_if(is_no_bool) | word(1)), hn::Not(a.ones),
          is_no_bool, flag(true)};
}

HWY_INLINE Reals squared(Reals x, Reals y, Reals z) { return x * x + y * y + z * z; }

// The distance for the middle of each range, give or take what the rest can change. Moving either point
// changes it by no more than that move. Turning the line by a small angle changes it by no more than that
// angle times the distance between the points.
template <class Operands>
HWY_INLINE Ranges line_distance(Operands of) {
  std::array<Reals, 3> d, u;
  Reals moved = real(0), turned = real(0);
  Flags numbers = flag(true), nan = flag(false);
  for (size_t axis = 0; axis < 3; ++axis) {
    const Integers point = of[axis], through = of[3 + axis], along = of[6 + axis];
    const Reals low = point.low - through.high, high = point.high - through.low;
    d[axis] = (low + high) * real(0.5);
    u[axis] = (along.low + along.high) * real(0.5);
    moved += squared(high - low) * real(0.25);
    turned += squared(along.high - along.low) * real(0.25);
    numbers = numbers & has_numbers(point) & has_numbers(through) & has_numbers(along);
    nan = nan | point.nan | through.nan | along.nan;
  }
  const Reals apart = squared(d[0], d[1], d[2]), length = squared(u[0], u[1], u[2]);
  // Within these limits nothing overflows or underflows, and the angle is under 1.1 times its sine.
  const Flags is_tame = (turned < length * real(0.25)) & (length > real(1e-50)) & (length < real(1e50)) &
                        (apart + moved < real(1e50));
  const Reals middle = hn::Sqrt(
      squared(d[1] * u[2] - d[2] * u[1], d[2] * u[0] - d[0] * u[2], d[0] * u[1] - d[1] * u[0]) / length);
  constexpr double kRounding = 1e-9;
  const Reals error = hn::Sqrt(moved) * real(1 + kRounding) +
                      hn::Sqrt(apart) * (real(1.1) * hn::Sqrt(turned / length) + real(kRounding)) +
                      real(kRounding);
  return pick(numbers,
              pick(is_tame, {Max(middle - error, real(0)), middle + error, nan}, or_nan(0, kInfinity)),
              no_number());
}

// By the triangle inequality.
template <class Operands>
HWY_INLINE Ranges by_parts(const SquaredLength& sum, Operands parts) {
  const Reals longest = real(SquaredLength::kLongest), slack = real(1 / SquaredLength::kLongest);
  const Reals down = real(1 - SquaredLength::kRounding), up = real(1 + SquaredLength::kRounding);
  const Integers first = parts[0];
  Ranges length{first.low, first.high, first.nan};
  Flags numbers = has_numbers(length);
  if (sum.is_midpoint) {
    // The distance may be NaN for a z that a midpoint's `rho` doesn't read.
    const Integers other = parts[1], distance = parts[2];
    const Reals apart = IfThenElse(distance.nan, real(kInfinity), distance.high);
    length.low = Min(Max(length.low, other.low), longest) * down - apart * real(0.5) * up;
    length.high = (length.high + other.high) * real(0.5);
    length.nan = length.nan | other.nan | ~(length.high < longest);
    numbers = numbers & has_numbers(other);
  }
  Reals nearest = real(0), furthest = real(0);  // The centre, from the origin.
  Flags is_tame = flag(true);
  for (size_t part = sum.parts.size() - sum.centre_scales.size(); const double scale : sum.centre_scales) {
    const Integers value = parts[part++];
    nearest += squared(least_size(value) * real(scale));
    furthest += squared(size_of(value) * real(scale));
    is_tame = is_tame & has_numbers(value) & (size_of(value) * real(scale) < longest);
    length.nan = length.nan | value.nan;
  }
  if (!sum.centre_scales.empty()) nearest = hn::Sqrt(nearest), furthest = hn::Sqrt(furthest);
  const Reals low =
      Max(Max(Min(length.low, longest) * down - furthest * up, nearest * down - length.high * up) - slack,
          real(0));
  const Reals high = (length.high + furthest) * up + slack;
  const Ranges weighed{real(sum.weights.low) * low * low,
                       IfThenElse(high < longest, real(sum.weights.high) * high * high, real(kInfinity)),
                       length.nan};
  return pick(numbers, pick(is_tame, weighed, anything()), no_number());
}

template <class Operands>
HWY_INLINE Ranges squared_length(const SquaredLength& sum, Operands of) {
  const Ranges a = by_parts(sum, of);
  if (of.size() == sum.parts.size()) return a;
  const Integers b = of[sum.parts.size()];
  return {Max(a.low, b.low), Min(a.high, b.high), a.nan & b.nan};
}

// Hands `use` the operation's rule, as a function of its operands.
template <class Use>
HWY_INLINE auto with_rule(const Operation& operation, Use use) {
#define CORROW_RULE(...) use([&](auto of) HWY_ATTR { return __VA_ARGS__; })
  if (operation.length) return CORROW_RULE(squared_length(*operation.length, of));
  if (operation.is_square) return CORROW_RULE(square(of[0]));
  // clang-format off
  using enum Op;
  switch (operation.node->op) {
    case kAnd: return CORROW_RULE(of_list<false>(of));
    case kOr: return CORROW_RULE(of_list<true>(of));
    case kNot: return CORROW_RULE(opposite(of[0]));
    case kIsNan: return CORROW_RULE(truth(of[0].nan, has_numbers(of[0])));
    case kLess: return CORROW_RULE(less<false>(of[0], of[1]));
    case kLessEqual: return CORROW_RULE(less<true>(of[0], of[1]));
    case kEqual: return CORROW_RULE(equal(of[0], of[1]));
    case kNotEqual: return CORROW_RULE(opposite(equal(of[0], of[1])));
    case kLessOrGreater: return CORROW_RULE(less_or_greater(of[0], of[1]));
    case kWhere: return CORROW_RULE(chosen(of[0], of[1], of[2]));
    case kLineDistance: return CORROW_RULE(line_distance(of));
    case kAdd: return CORROW_RULE(plus(of[0], of[1]));
    case kSubtract: return CORROW_RULE(plus(of[0], negated(of[1])));
    case kMultiply: return CORROW_RULE(times(of[0], of[1]));
    case kDivide: return CORROW_RULE(divided(of[0], of[1]));
    case kNegate: return CORROW_RULE(of_numbers(of[0], of[0], negated(of[0])));
    case kAbs: return CORROW_RULE(magnitude(of[0]));
    case kSqrt: return CORROW_RULE(root(of[0]));
    case kMin: return CORROW_RULE(lesser(of[0], of[1]));
    case kMax: return CORROW_RULE(negated(lesser(negated(of[0]), negated(of[1]))));
    case kBitAnd: return CORROW_RULE(masked<true>(of[0], of[1]));
    case kBitOr: return CORROW_RULE(masked<false>(of[0], of[1]));
    case kBitNot: return CORROW_RULE(inverted(of[0]));
    case kShiftLeft: return CORROW_RULE(shifted<true>(of[0], of[1]));
    case kShiftRight: return CORROW_RULE(shifted<false>(of[0], of[1]));
    case kNumber: case kInput: case kFloorDivide: case kModulo: case kPower: case kInt: case kFloor:
    case kExp: case kLog: case kLog10: case kSin: case kCos: case kAsin: case kAcos: case kAtan: case kTanh:
    case kAtan2: case kLookup:
      break;
  }
  return use([](auto) HWY_ATTR { return anything(); });
  // clang-format on
#undef CORROW_RULE
}

// Single estimates as operands, each in every lane.
struct Singles {
  HWY_INLINE size_t size() const { return all.size(); }
  HWY_INLINE Integers operator[](size_t index) const {
    const Estimate& one = all[index];
    return {{real(one.range.low), real(one.range.high), flag(one.nan)},
            word(one.ones),
            word(static_cast<uint64_t>(one.bits)),
            flag(one.is_no_bool),
            flag(one.bits >> 64 != 0)};
  }

  std::span<const Estimate> all;
};

// A vector's worth of each operand, from lane `at` on.
struct Slices {
  HWY_INLINE size_t size() const { return all.size(); }
  HWY_INLINE Integers operator[](size_t index) const {
    const Estimates& from = *all[index];
    const Ranges ranges = from.is_uniform ? Ranges{real(from.low[0]), real(from.high[0]), flags(from.nan)}
                                          : Ranges{hn::Load(kReals, &from.low[at]),
                                                   hn::Load(kReals, &from.high[at]), flags(from.nan)};
    if (!from.has_bits) return with_any_bits(ranges);
    return {ranges, from.is_uniform ? word(from.ones[0]) : hn::Load(kWords, &from.ones[at]),
            from.is_uniform ? word(from.bits[0]) : hn::Load(kWords, &from.bits[at]), flags(from.is_no_bool),
            flags(from.is_wide)};
  }
  HWY_INLINE Flags flags(uint64_t bits) const {
    const std::array<uint8_t, 8> bytes{static_cast<uint8_t>(bits >> at)};
    return hn::LoadMaskBits(kReals, bytes.data());
  }

  std::span<const Estimates* const> all;
  size_t at;
};

HWY_INLINE uint64_t bits_of(Flags flags) { return hn::BitsFromMask(kReals, flags); }

template <class Rule>
HWY_NOINLINE HWY_FLATTEN Estimate apply_once(Rule rule, std::span<const Estimate> operands) {
  const auto result = rule(Singles{operands});
  Estimate one{{hn::GetLane(result.low), hn::GetLane(result.high)}, bits_of(result.nan) != 0};
  if constexpr (requires { result.bits; }) {
    one.is_no_bool = bits_of(result.is_no_bool) != 0;
    one.ones = hn::GetLane(result.ones);
    one.bits = Estimates::joined_bits(hn::GetLane(result.bits), bits_of(result.is_wide) != 0);
  }
  return one;
}

template <class Rule>
HWY_NOINLINE HWY_FLATTEN void apply_to_lanes(Rule rule, std::span<const Estimates* const> operands,
                                             size_t count, Estimates& HWY_RESTRICT out) {
  constexpr bool kHasBits = std::is_same_v<std::invoke_result_t<Rule, Slices>, Integers>;
  uint64_t nan = 0, is_no_bool = 0, is_wide = 0;
  for (size_t at = 0; at < count; at += kLanes) {
    const auto result = rule(Slices{operands, at});
    hn::Store(result.low, kReals, &out.low[at]), hn::Store(result.high, kReals, &out.high[at]);
    nan |= bits_of(result.nan) << at;
    if constexpr (kHasBits) {
      hn::Store(result.ones, kWords, &out.ones[at]), hn::Store(result.bits, kWords, &out.bits[at]);
      is_no_bool |= bits_of(result.is_no_bool) << at;
      is_wide |= bits_of(result.is_wide) << at;
    }
  }
  out.clear(kHasBits);
  out.nan = nan, out.is_no_bool = is_no_bool, out.is_wide = is_wide;
}

class TargetRules final : public IntervalRules {
  Estimate apply(const Operation& operation, std::span<const Estimate> operands) const override {
    return with_rule(operation, [&](auto rule) HWY_ATTR { return apply_once(rule, operands); });
  }
  void apply(const Operation& operation, std::span<const Estimates* const> operands, size_t count,
             Estimates& out) const override {
    with_rule(operation, [&](auto rule) HWY_ATTR { apply_to_lanes(rule, operands, count, out); });
  }
};

const IntervalRules* target_rules() {
  static const TargetRules rules;
  return &rules;
}

}  // namespace
}  // namespace corrow::expr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::expr {

HWY_EXPORT(target_rules);

const IntervalRules& IntervalRules::best() { return *HWY_DYNAMIC_DISPATCH(target_rules)(); }

}  // namespace corrow::expr
#endif
