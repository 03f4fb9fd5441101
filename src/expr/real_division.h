#pragma once

#include <cmath>

// `%` and `//` of floats, as in NumPy.
namespace corrow::expr {

// std::fmod(), but for the sign of 0, and quicker. The rounded quotient may be one too many.
inline double rest_of(double a, double b) {
  const double times = std::trunc(a / b);
  if (!(std::abs(times) < 0x1p52 && std::isfinite(b))) return std::isnan(a) ? a : std::fmod(a, b);
  const double rest = std::fma(-times, b, a);
  return rest * std::copysign(1.0, a) < 0 ? std::fma(std::copysign(1.0, times) - times, b, a) : rest;
}

inline double real_modulo(double a, double b) {
  const double rest = rest_of(a, b);
  return rest == 0 ? std::copysign(0.0, b) : (rest < 0) != (b < 0) ? rest + b : rest;
}

inline double real_floor_divide(double a, double b) {
  if (b == 0) return a / b;
  const double rest = rest_of(a, b);
  const double nearly = (a - rest) / b - (rest != 0 && (rest < 0) != (b < 0) ? 1 : 0);
  if (nearly == 0) return std::copysign(0.0, a / b);
  const double below = std::floor(nearly);
  return nearly - below > 0.5 ? below + 1 : below;
}

}  // namespace corrow::expr
