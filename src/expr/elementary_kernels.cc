// Highway compiles this file once for each instruction set, and picks one when the program runs.
//
// Each function is estimated as the sum of two floats, to about 69 bits. If all within the error round to one
// float64, that is the result. The rest, and unusual arguments, are left to elementary.h.
#include "expr/elementary_kernels.h"

#include <bit>
#include <cmath>
#include <numbers>

#include "expr/elementary.h"

#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2 | HWY_ALL_SVE | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "expr/elementary_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::expr::elementary::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using hn::IfThenElse;
using hn::MulAdd;

constexpr hn::CappedTag<double, 8> kReals;
constexpr hn::RebindToSigned<decltype(kReals)> kIntegers;
using Reals = hn::Vec<decltype(kReals)>;
using Integers = hn::Vec<decltype(kIntegers)>;
using Flags = hn::Mask<decltype(kReals)>;

constexpr double kError = 0x1p-66;  // Of the result.

HWY_INLINE Reals real(double value) { return hn::Set(kReals, value); }
HWY_INLINE Flags between(double low, Reals value, double high) {
  return hn::And(value > real(low), value < real(high));
}

// A number as high + low, where `low` is far smaller.
struct Sum {
  Reals high;
  Reals low = hn::Zero(kReals);
};

// The result where `is_usual`, within kError of it and `more_error`.
struct Estimate {
  Sum value;
  Flags is_usual;
  Reals more_error = hn::Zero(kReals);
  Flags is_nan = hn::MaskFalse(kReals);
};

HWY_INLINE Sum all(Precise value) { return {real(value.high), real(value.low)}; }
HWY_INLINE Sum pick(Flags test, Sum yes, Sum no) {
  return {IfThenElse(test, yes.high, no.high), IfThenElse(test, yes.low, no.low)};
}
HWY_INLINE Sum scaled(Sum a, Reals power_of_two) { return {a.high * power_of_two, a.low * power_of_two}; }
HWY_INLINE Sum negated(Sum a) { return {hn::Neg(a.high), hn::Neg(a.low)}; }
HWY_INLINE Sum entry(const std::vector<Precise>& table, Integers index) {
  return {hn::GatherIndex(kReals, &table[0].high, index + index),
          hn::GatherIndex(kReals, &table[0].low, index + index)};
}

// These three are exact. In the second, `a` is 0 or no smaller than `b`.
HWY_INLINE Sum sum_of(Reals a, Reals b) {
  const Reals high = a + b, of_b = high - a;
  return {high, (a - (high - of_b)) + (b - of_b)};
}
HWY_INLINE Sum ordered_sum_of(Reals a, Reals b) { return {a + b, b - (a + b - a)}; }
HWY_INLINE Sum product_of(Reals a, Reals b) { return {a * b, hn::MulSub(a, b, a * b)}; }

HWY_INLINE Sum plus(Sum a, Sum b) {
  const Sum sum = sum_of(a.high, b.high);
  return {sum.high, sum.low + a.low + b.low};
}
HWY_INLINE Sum tidy(Sum a) { return sum_of(a.high, a.low); }
HWY_INLINE Sum times(Sum a, Reals b) {
  const Sum product = product_of(a.high, b);
  return {product.high, MulAdd(a.low, b, product.low)};
}
HWY_INLINE Sum times(Sum a, Sum b) {
  const Sum product = times(a, b.high);
  return {product.high, MulAdd(a.high, b.low, product.low)};
}
// `b` is tidy.
HWY_INLINE Sum over(Sum a, Sum b) {
  const Reals inverse = real(1) / b.high, high = a.high * inverse;
  return {high, hn::NegMulAdd(high, b.low, hn::NegMulAdd(high, b.high, a.high) + a.low) * inverse};
}

template <size_t kTerms>
HWY_INLINE Reals polynomial(Reals x, const std::array<double, kTerms>& terms) {
  Reals value = real(terms.back());
  for (size_t term = kTerms - 1; term-- > 0;) value = MulAdd(value, x, real(terms[term]));
  return value;
}

// Takes the nearest multiple of `step` from `x`, and says how many steps that was. They are under 2^30.
HWY_INLINE Sum reduced(Sum x, const Period& step, Integers& steps) {
  const Reals count = hn::Round(x.high * real(1 / (step.high + step.middle)));
  steps = hn::ConvertInRangeTo(kIntegers, count);
  const Sum middle = product_of(count, real(-step.middle));
  const Sum rest = sum_of(hn::NegMulAdd(count, real(step.high), x.high), middle.high);
  return sum_of(rest.high, hn::NegMulAdd(count, real(step.low), rest.low + middle.low + x.low));
}

HWY_INLINE Estimate exponential(Sum x, const Tables& tables) {
  const Flags is_usual = between(-600, x.high, 600);
  Integers steps;
  const auto [r, r_low] = reduced(pick(is_usual, x, {real(0)}), tables.exp_step, steps);
  const Reals rest = MulAdd(r * r, polynomial(r, std::array{1. / 2, 1. / 6, 1. / 24, 1. / 120, 1. / 720}),
                            MulAdd(r, r_low, r_low));
  const Sum power = entry(tables.powers, steps & hn::Set(kIntegers, Tables::kSteps - 1));
  const Sum linear = times(power, r), sum = ordered_sum_of(power.high, linear.high);
  const Integers exponent =
      hn::ShiftRight<std::countr_zero(Tables::kSteps)>(steps) + hn::Set(kIntegers, 1023);
  return {scaled({sum.high, MulAdd(power.high, rest, sum.low + linear.low + power.low)},
                 hn::BitCast(kReals, hn::ShiftLeft<52>(exponent))),
          is_usual};
}

// It is also within 2^-76 of the result, and tidy.
HWY_INLINE Estimate logarithm(Reals x, const Tables& tables) {
  const Flags is_usual = between(0x1p-1000, x, 0x1p1000);
  const Integers bits = hn::BitCast(kIntegers, IfThenElse(is_usual, x, real(1)));
  const Integers exponent = hn::ShiftRight<52>(bits - hn::BitCast(kIntegers, real(std::numbers::sqrt2 / 2)));
  const Reals fraction = hn::BitCast(kReals, bits - hn::ShiftLeft<52>(exponent));
  // With `factor`, a whole number of 256ths, the fraction comes to within 2^-8.4 of 1.
  const Reals factor = hn::Round(real(Tables::kSteps) / fraction);
  const Sum product = product_of(fraction, factor * real(1. / Tables::kSteps));
  const auto [r, r_low] = sum_of(product.high - real(1), product.low);
  const Sum half_square = product_of(r, r * real(-0.5)), first = ordered_sum_of(r, half_square.high);
  const Reals rest =
      MulAdd(r * r * r, polynomial(r, std::array{1. / 3, -1. / 4, 1. / 5, -1. / 6, 1. / 7, -1. / 8, 1. / 9}),
             first.low + half_square.low + hn::NegMulAdd(r, r_low, r_low));
  const Sum known = plus(times(all(tables.log_of_two), hn::ConvertTo(kReals, exponent)),
                         negated(entry(tables.logarithms, hn::ConvertInRangeTo(kIntegers, factor))));
  const Sum sum = plus(known, {first.high, rest});
  return {.value = ordered_sum_of(sum.high, sum.low), .is_usual = is_usual, .is_nan = x < real(0)};
}

HWY_INLINE Estimate power(Reals x, Reals y, const Tables& tables) {
  const double first = hn::GetLane(y);
  if (first >= 1 && first <= 8 && hn::AllTrue(kReals, y == hn::Round(real(first)))) {
    Sum product{x};
    for (auto left = static_cast<int>(first); left > 1; --left) product = times(product, x);
    return {product, between(0x1p-900, hn::Abs(product.high), 0x1p900)};
  }
  const Estimate log = logarithm(hn::Abs(x), tables), result = exponential(times(log.value, y), tables);
  const Flags is_negative = hn::And(x < real(0), log.is_usual),
              is_odd = y * real(0.5) != hn::Round(y * real(0.5));
  return {.value = pick(hn::And(is_negative, is_odd), negated(result.value), result.value),
          .is_usual = hn::And(hn::And(log.is_usual, result.is_usual), between(-64, y, 64)),
          .is_nan = hn::And(is_negative, y != hn::Round(y))};
}

// Of x plus so many quarters of a turn.
HWY_INLINE Estimate sine(Reals x, int64_t quarters, const Tables& tables) {
  const Flags is_usual = between(-0x1p20, x, 0x1p20);
  Integers steps;
  const auto [r, r_low] = reduced({hn::IfThenElseZero(is_usual, x)}, tables.angle_step, steps);
  auto sine_at = [&](int64_t further) HWY_ATTR {
    return entry(tables.sines, (steps + hn::Set(kIntegers, further * Tables::kSteps)) &
                                   hn::Set(kIntegers, 4 * Tables::kSteps - 1));
  };
  const Sum s = sine_at(quarters), c = sine_at(quarters + 1);
  const Reals square = r * r;
  const Reals of_s =
      hn::NegMulAdd(r, r_low, square * polynomial(square, std::array{-1. / 2, 1. / 24, -1. / 720}));
  const Reals of_c = MulAdd(r * square, polynomial(square, std::array{-1. / 6, 1. / 120, -1. / 5040}),
                            hn::NegMulAdd(square * real(0.5), r_low, r_low));
  const Sum sum = plus(s, times(c, r));
  return {{sum.high, MulAdd(s.high, of_s, MulAdd(c.high, of_c, sum.low))}, is_usual, real(0x1p-90)};
}

// Both are tidy.
HWY_INLINE Estimate angle(Sum y, Sum x, const Tables& tables) {
  const Flags is_usual =
      hn::And(between(0x1p-300, hn::Abs(y.high), 0x1p300), between(0x1p-300, hn::Abs(x.high), 0x1p300));
  const Reals y_sign = hn::CopySign(real(1), y.high), x_sign = hn::CopySign(real(1), x.high);
  const Sum up = scaled(y, y_sign), along = scaled(x, x_sign);
  const Flags is_steep = up.high > along.high;
  const Sum less = pick(is_steep, along, up), more = pick(is_steep, up, along);
  const Reals steps = hn::IfThenElseZero(is_usual, hn::Round(less.high / more.high * real(Tables::kSteps)));
  const Reals slope = steps * real(1. / Tables::kSteps);
  const Sum z = over(tidy(plus(less, negated(times(more, slope)))), tidy(plus(more, times(less, slope))));
  const Reals square = z.high * z.high;
  const Reals rest = MulAdd(z.high * square, polynomial(square, std::array{-1. / 3, 1. / 5, -1. / 7}),
                            hn::NegMulAdd(square, z.low, z.low));
  Sum result = plus(entry(tables.arc_tangents, hn::ConvertInRangeTo(kIntegers, steps)), {z.high, rest});
  result = pick(is_steep, plus(scaled(all(tables.pi), real(0.5)), negated(result)), result);
  result = pick(x_sign < real(0), plus(all(tables.pi), negated(result)), result);
  return {scaled(result, y_sign), is_usual};
}

// The square root of 1 - x**2.
HWY_INLINE Sum other_side(Reals x) {
  const Sum square = tidy(plus({real(1)}, negated(product_of(x, x))));
  const Reals root = hn::Sqrt(square.high);
  return ordered_sum_of(root, (hn::NegMulAdd(root, root, square.high) + square.low) / (root + root));
}

HWY_INLINE Estimate hyperbolic_tangent(Reals x, const Tables& tables) {
  const Estimate e = exponential({x + x}, tables);
  return {over(tidy(plus(e.value, {real(-1)})), tidy(plus(e.value, {real(1)}))), e.is_usual, real(kError)};
}

template <Op kOp>
HWY_INLINE Estimate estimate(Reals a, Reals b, const Tables& tables) {
  using enum Op;
  if constexpr (kOp == kExp) return exponential({a}, tables);
  if constexpr (kOp == kLog) return logarithm(a, tables);
  if constexpr (kOp == kLog10) {
    const Estimate log = logarithm(a, tables);
    return {times(log.value, all(tables.log10_of_e)), log.is_usual, real(0), log.is_nan};
  }
  if constexpr (kOp == kPower) return power(a, b, tables);
  if constexpr (kOp == kSin || kOp == kCos) return sine(a, kOp == kCos, tables);
  if constexpr (kOp == kAsin) return angle({a}, other_side(a), tables);
  if constexpr (kOp == kAcos) return angle(other_side(a), {a}, tables);
  if constexpr (kOp == kAtan) return angle({a}, {real(1)}, tables);
  if constexpr (kOp == kAtan2) return angle({a}, {b}, tables);
  if constexpr (kOp == kTanh) return hyperbolic_tangent(a, tables);
}

// It works on whole vectors, for which a slot has room.
template <Op kOp, auto kOneByOne>
HWY_FLATTEN void apply(const Step& step, const Frame& frame) {
  constexpr bool kHasTwo = kOp == Op::kPower || kOp == Op::kAtan2;
  const double *a = frame.read<double>(step.operands[0]), *b = frame.read<double>(step.operands[kHasTwo]);
  auto* out = frame.write<double>(step.out);
  const Tables& tables = Tables::get();
  std::array<uint8_t, kMostChunkRows> open{};
  for (size_t i = 0; i < frame.rows; i += hn::Lanes(kReals)) {
    Flags is_settled = hn::MaskFalse(kReals);
    if constexpr (HWY_NATIVE_FMA) {
      const auto [value, is_usual, more_error, is_nan] =
          estimate<kOp>(hn::Load(kReals, a + i), hn::Load(kReals, b + i), tables);
      const Reals error = MulAdd(hn::Abs(value.high), real(kError), more_error);
      const Reals result = value.high + (value.low - error);
      is_settled = hn::Or(is_nan, hn::And(is_usual, result == value.high + (value.low + error)));
      hn::Store(IfThenElse(is_nan, hn::NaN(kReals), result), kReals, out + i);
    }
    open[i] = hn::BitsFromMask(kReals, hn::AndNot(is_settled, hn::FirstN(kReals, frame.rows - i)));
  }
  // Most are the same few, such as what a failed fit leaves.
  std::optional<size_t> last;
  auto is_as_last = [&](const double* values, size_t row) {
    return std::bit_cast<uint64_t>(values[row]) == std::bit_cast<uint64_t>(values[*last]);
  };
  for (size_t i = 0; i < frame.rows; i += hn::Lanes(kReals)) {
    for (unsigned lanes = open[i]; lanes != 0; lanes &= lanes - 1) {
      const size_t row = i + std::countr_zero(lanes);
      if (last && is_as_last(a, row) && is_as_last(b, row))
        out[row] = out[*last];
      else if constexpr (kHasTwo)
        out[row] = kOneByOne(a[row], b[row]);
      else
        out[row] = kOneByOne(a[row]);
      last = row;
    }
  }
}

Kernel target_kernel_for(Op op) {
  using enum Op;
  constexpr std::array<std::pair<Op, Kernel>, 11> kAll{{{kExp, apply<kExp, elementary::exp>},
                                                        {kLog, apply<kLog, elementary::log>},
                                                        {kLog10, apply<kLog10, elementary::log10>},
                                                        {kPower, apply<kPower, elementary::pow>},
                                                        {kSin, apply<kSin, elementary::sin>},
                                                        {kCos, apply<kCos, elementary::cos>},
                                                        {kAsin, apply<kAsin, elementary::asin>},
                                                        {kAcos, apply<kAcos, elementary::acos>},
                                                        {kAtan, apply<kAtan, elementary::atan>},
                                                        {kAtan2, apply<kAtan2, elementary::atan2>},
                                                        {kTanh, apply<kTanh, elementary::tanh>}}};
  const auto* found = std::ranges::find(kAll, op, &std::pair<Op, Kernel>::first);
  return found == kAll.end() ? nullptr : found->second;
}

}  // namespace
}  // namespace corrow::expr::elementary::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::expr::elementary {

HWY_EXPORT(target_kernel_for);

Kernel kernel_for(Op op) { return HWY_DYNAMIC_DISPATCH(target_kernel_for)(op); }

}  // namespace corrow::expr::elementary
#endif
