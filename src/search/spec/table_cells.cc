#include "search/spec/table_cells.h"

#include <array>
#include <charconv>
#include <cmath>
#include <format>

#include "expr/suggest.h"

namespace corrow {
namespace {

using expr::kExactInFloat;

bool is_whole(long double value) { return std::abs(value) < 0x1p63L && value == static_cast<int64_t>(value); }

// Its shortest decimal times ten to the `shift`, rounded once. NaN if that is out of range.
double moved_point(double value, int shift) {
  std::array<char, 40> text{};
  char* end = std::to_chars(text.begin(), text.end(), value, std::chars_format::scientific).ptr;
  char* const exponent = std::find(text.begin(), end, 'e') + 1;
  end = std::to_chars(exponent, text.end(), std::strtol(exponent, nullptr, 10) + shift).ptr;
  double moved = NAN;
  std::from_chars(text.begin(), end, moved);
  return moved;
}

// Most values take moved_point(), which is ten times as quick as an exact decimal.
long double converted(long double value, const expr::Unit& unit) {
  if (!std::isfinite(value) || (unit.shift == 0 && unit.factor == 1)) return value;
  const auto real = static_cast<double>(value);
  if (unit.factor == 1 && real == value)
    if (const double moved = moved_point(real, unit.shift); std::abs(moved) < kExactInFloat / 2) return moved;
  const std::string digits =
      is_whole(value) ? std::format("{:.0f}", std::abs(value)) : std::format("{}", std::abs(real));
  const std::optional<expr::Number> size = expr::scaled_decimal(digits, unit.shift, unit.factor);
  if (!size) return NAN;
  const bool is_exact = unit.kind == expr::kTime && size->exact && size->exact->denominator == 1 &&
                        std::in_range<int64_t>(size->whole());
  return std::copysign(is_exact ? static_cast<long double>(size->whole()) : size->real, value);
}

}  // namespace

const expr::Unit* unit_of(const SpecEntry& table) {
  const SpecEntry name = table["unit"];
  if (!name.given()) return nullptr;
  const expr::Unit* unit = expr::find_unit(name.text());
  if (!unit)
    name.refuse(std::format("{} is no unit. {}", expr::quote(name.text()),
                            expr::suggest(name.text(), expr::unit_names(), "units")));
  return unit;
}

expr::Cells cells_of(const GivenValues& values, const SpecEntry& table) {
  const expr::Unit* const given = unit_of(table);
  const expr::Unit unit = given ? *given : expr::Unit{};
  const bool counts = !given || unit.kind == expr::kTime;
  expr::Cells cells;
  bool all_whole = counts, any_large = false;
  std::optional<long double> rounded;
  for (const long double value : values) {
    const long double exact = converted(value, unit);
    if (std::isnan(exact) != std::isnan(value))
      table["values"].refuse(std::format("{} {} is out of range.", static_cast<double>(value), unit.name));
    const double real = cells.real.emplace_back(exact);
    if (counts && !std::isnan(real) && real != exact) rounded = exact;
    any_large |= std::abs(real) >= kExactInFloat;
    all_whole &= std::isnan(real) || is_whole(exact);
    if (all_whole) cells.whole.push_back(std::isnan(real) ? 0 : static_cast<int64_t>(exact));
  }
  if (all_whole && (given || any_large)) return cells;
  if (rounded)
    table["values"].refuse(std::format(
        "a float would round {:.0f}. To keep it exact, make every value a whole number that fits an int64.",
        *rounded));
  return {std::move(cells.real)};
}

}  // namespace corrow
