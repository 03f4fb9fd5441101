#pragma once

#include <cmath>

// `%` and `//` of floats, as in NumPy.
namespace corrow::expr {

inline double real_modulo(double a, double b) {
  const double rest = std::fmod(a, b);
  return rest == 0 ? std::copysign(0.0, b) : (rest < 0) != (b < 0) ? rest + b : rest;
}

inline double real_floor_divide(double a, double b) {
  if (b == 0) return a / b;
  const double rest = std::fmod(a, b);
  const double nearly = (a - rest) / b - (rest != 0 && (rest < 0) != (b < 0) ? 1 : 0);
  if (nearly == 0) return std::copysign(0.0, a / b);
  const double below = std::floor(nearly);
  return nearly - below > 0.5 ? below + 1 : below;
}

}  // namespace corrow::expr
