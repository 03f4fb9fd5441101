#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace corrow::expr {

// Holds every int64 and uint64, and their sums and products.
using Wide = __int128;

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

// The decimal `digits` (such as "1.5e3") times ten to the `shift`, rounded once. Nullopt if out of range.
std::optional<Number> scaled_decimal(std::string_view digits, int shift, int factor);

}  // namespace corrow::expr
