#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace corrow::expr {

// Holds every int64 and uint64, and their sums and products.
using Wide = __int128;

// Nullopt on overflow.
std::optional<Wide> checked_add(Wide left, Wide right);
std::optional<Wide> checked_subtract(Wide left, Wide right);
std::optional<Wide> checked_multiply(Wide left, Wide right);

// The quotient rounded down, and what it leaves, as in Python. `divisor` is not 0, and the quotient fits.
template <class Integer>
Integer floor_divide(Integer dividend, Integer divisor) {
  Integer quotient = dividend / divisor;
  return quotient * divisor != dividend && (dividend < 0) != (divisor < 0) ? quotient - 1 : quotient;
}
template <class Integer>
Integer floor_modulo(Integer dividend, Integer divisor) {
  Integer rest = dividend % divisor;
  return rest != 0 && (rest < 0) != (divisor < 0) ? rest + divisor : rest;
}

// A fraction in lowest terms, with a positive denominator.
struct Fraction {
  Wide numerator = 0;
  Wide denominator = 1;
};

// A constant.
struct Number {
  double real = 0;                // The float64 nearest to it.
  std::optional<Fraction> exact;  // As written, where 128 bits hold it.
  bool integer = false;           // Takes part in arithmetic as the integer `exact`, not as `real`.

  static Number of(Wide value) { return {static_cast<double>(value), Fraction{value, 1}, true}; }
  static Number of(double value) { return {value}; }
  Wide whole() const { return exact->numerator; }
};

// Every integer of smaller magnitude is a float64.
inline constexpr double kExactInFloat = 0x1p53;

// The decimal `digits` (such as "1.5e3") times `factor` times ten to the `shift`, rounded once. Not marked as
// an integer. Nullopt if it is out of float64's range.
std::optional<Number> scaled_decimal(std::string_view digits, int shift, int factor);

}  // namespace corrow::expr
