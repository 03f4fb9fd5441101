#include "expr/elementary.h"

#include <quadmath.h>

#include <cmath>

namespace corrow::expr::elementary {
namespace {

// At least 8 units in the last place of a long double. The C library's errors are up to 3.
constexpr long double kDoubt = 0x1p-60L;

// libquadmath is linked in and works in software, so it is the same everywhere, but slow. The C library's
// long double settles 99% of values: if all within its error round to one float64, the precise result does
// too.
template <auto kQuick, auto kPrecise>
double nearest(auto... arguments) {
  const long double estimate = kQuick(arguments...);
  const auto inner = static_cast<double>(estimate * (1 - kDoubt));
  const auto outer = static_cast<double>(estimate * (1 + kDoubt));
  return inner == outer ? inner : static_cast<double>(kPrecise(arguments...));
}

}  // namespace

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
double pow(double x, double y) { return nearest<powl, powq>(x, y); }

}  // namespace corrow::expr::elementary
