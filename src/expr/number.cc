#include "expr/number.h"

#include <algorithm>
#include <charconv>
#include <numeric>
#include <string>

namespace corrow::expr {
namespace {

// Multiplies a string of decimal digits in place, so that no length of literal is rounded twice.
void multiply_digits(std::string& digits, int factor) {
  int carry = 0;
  for (auto digit = digits.rbegin(); digit != digits.rend(); ++digit) {
    carry += (*digit - '0') * factor;
    *digit = static_cast<char>('0' + carry % 10);
    carry /= 10;
  }
  digits.insert(0, std::to_string(carry));
}

std::optional<Fraction> exact_decimal(std::string_view digits, int64_t exponent) {
  for (; digits.ends_with('0'); ++exponent) digits.remove_suffix(1);
  if (digits.empty()) return Fraction{};
  Wide numerator = 0;
  if (std::from_chars(digits.begin(), digits.end(), numerator).ec != std::errc{}) return std::nullopt;
  std::optional<Wide> scale = 1;
  for (int64_t i = 0; scale && i < std::abs(exponent); ++i) scale = checked_multiply(*scale, 10);
  if (!scale) return std::nullopt;
  if (exponent >= 0) return checked_multiply(numerator, *scale).transform([](Wide n) { return Fraction{n}; });
  Wide common = std::gcd(numerator, *scale);
  return Fraction{numerator / common, *scale / common};
}

}  // namespace

std::optional<Wide> checked_add(Wide left, Wide right) {
  Wide result = 0;
  return __builtin_add_overflow(left, right, &result) ? std::nullopt : std::optional(result);
}

std::optional<Wide> checked_subtract(Wide left, Wide right) {
  Wide result = 0;
  return __builtin_sub_overflow(left, right, &result) ? std::nullopt : std::optional(result);
}

std::optional<Wide> checked_multiply(Wide left, Wide right) {
  Wide result = 0;
  return __builtin_mul_overflow(left, right, &result) ? std::nullopt : std::optional(result);
}

std::optional<Number> scaled_decimal(std::string_view digits, int shift, int factor) {
  int64_t exponent = shift;
  if (size_t mark = digits.find_first_of("eE"); mark != std::string_view::npos) {
    std::string_view power = digits.substr(mark + 1);
    if (power.starts_with('+')) power.remove_prefix(1);
    int written = 0;
    if (std::from_chars(power.begin(), power.end(), written).ec != std::errc{}) return std::nullopt;
    exponent += written;
    digits = digits.substr(0, mark);
  }
  std::string mantissa(digits);
  if (size_t point = mantissa.find('.'); point != std::string::npos) {
    mantissa.erase(point, 1);
    exponent -= static_cast<int64_t>(mantissa.size() - point);
  }
  multiply_digits(mantissa, factor);

  Number number{.exact = exact_decimal(mantissa, exponent)};
  const std::string scaled = std::move(mantissa) + 'e' + std::to_string(exponent);
  if (std::from_chars(scaled.data(), scaled.data() + scaled.size(), number.real).ec != std::errc{})
    return std::nullopt;
  return number;
}

}  // namespace corrow::expr
