#include "expr/elementary.h"

#include <quadmath.h>

#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>

namespace corrow::expr::elementary {
namespace {

// At least 8 units in the last place of a long double. The C library's errors are up to 3.
constexpr long double kDoubt = 0x1p-60L;

// libquadmath is linked in and works in software, so it is the same everywhere, but slow. The C library's
// long double settles 99% of values: if all within its error round to one float64, the precise result does
// too.
template <auto kQuick, auto kPrecise>
double nearest(auto... arguments) {
  if (sizeof...(arguments) == 1 && (std::isnan(arguments) || ...)) return NAN;
  const long double estimate = kQuick(arguments...);
  if (std::isnan(estimate)) return NAN;
  const auto inner = static_cast<double>(estimate * (1 - kDoubt));
  const auto outer = static_cast<double>(estimate * (1 + kDoubt));
  return inner == outer ? inner : static_cast<double>(kPrecise(arguments...));
}

// The C library's powl() takes several times as long. With x = m 2^k, the product y k is exact, and the rest
// of the exponent is under 2.5. So this is off by under 2^-61 and the error of exp2l().
long double quick_pow(double x, double y) {
  if (std::isinf(x)) return std::pow(x, y);  // Exact. powl() takes -inf to the power -2^63 for inf.
  if (!(std::abs(y) <= 4 && 0x1p-200 < x && x < 0x1p200)) return powl(x, y);
  const int k = std::ilogb(x * std::numbers::sqrt2);
  const double whole = std::nearbyint(y * k);
  const long double rest = (static_cast<long double>(y) * k - whole) + y * log2l(std::ldexp(x, -k));
  return exp2l(rest) * std::ldexp(1.0, static_cast<int>(whole));
}

Precise precise(__float128 value) {
  const auto high = static_cast<double>(value);
  return {high, static_cast<double>(value - high)};
}

Period period(__float128 value) {
  const auto high = std::bit_cast<double>(std::bit_cast<uint64_t>(static_cast<double>(value)) >> 31 << 31);
  const Precise rest = precise(value - high);
  return {high, rest.high, rest.low};
}

Tables make_tables() {
  constexpr size_t kSteps = Tables::kSteps;
  const __float128 pi = acosq(-1), step = pi / (2 * kSteps);
  Tables tables{precise(pi), precise(logq(2)), precise(1 / logq(10)), period(logq(2) / kSteps), period(step)};
  for (size_t i = 0; i < 2 * kSteps; ++i) {
    const __float128 share = static_cast<__float128>(i) / kSteps;
    tables.logarithms.push_back(precise(logq(share)));
    tables.sines.push_back(precise(sinq(step * i)));
    if (i > kSteps) continue;
    tables.powers.push_back(precise(exp2q(share)));
    tables.arc_tangents.push_back(precise(atanq(share)));
  }
  for (const auto [high, low] : std::vector(tables.sines)) tables.sines.push_back({-high, -low});
  return tables;
}

}  // namespace

const Tables& Tables::get() {
  static const Tables tables = make_tables();
  return tables;
}

double exp(double x) { return nearest<expl, expq>(x); }
double log(double x) { return nearest<logl, logq>(x); }
double log10(double x) { return nearest<log10l, log10q>(x); }
double sin(double x) { return nearest<sinl, sinq>(x); }
double cos(double x) { return nearest<cosl, cosq>(x); }
double asin(double x) { return nearest<asinl, asinq>(x); }
double acos(double x) { return nearest<acosl, acosq>(x); }
double atan(double x) { return nearest<atanl, atanq>(x); }
double tanh(double x) { return nearest<tanhl, tanhq>(x); }
double atan2(double y, double x) { return nearest<atan2l, atan2q>(y, x); }
double pow(double x, double y) { return nearest<quick_pow, powq>(x, y); }

}  // namespace corrow::expr::elementary
