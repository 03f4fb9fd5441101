#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace corrow::expr {

// What a value measures, as powers of length (mm), time (ns) and energy (MeV).
struct Kind {
  double length = 0;
  double time = 0;
  double energy = 0;
  bool unknown = false;  // A user's column, which goes with any kind.

  bool operator==(const Kind&) const = default;
  // Whether a bare number would leave its scale in doubt. Energies are in MeV unless they say otherwise.
  bool needs_unit() const { return length != 0 || time != 0; }
};
inline constexpr Kind kPlain{};
inline constexpr Kind kLength{.length = 1};
inline constexpr Kind kTime{.time = 1};
inline constexpr Kind kEnergy{.energy = 1};
inline constexpr Kind kUnknownKind{.unknown = true};

Kind product(const Kind& left, const Kind& right);
Kind power(const Kind& base, double exponent);
// That of a stored column.
Kind column_kind(std::string_view name);
// Such as "mm" or "mm/ns"; empty for plain and unknown kinds.
std::string unit_name(const Kind& kind);
// Such as "a length".
std::string describe(const Kind& kind);

// Is `factor` times ten to the `shift` of its kind's base unit.
struct Unit {
  std::string_view name;
  Kind kind;
  int shift = 0;
  int factor = 1;
};
// Null if there is no such unit.
const Unit* find_unit(std::string_view name);

std::vector<std::string> unit_names();

}  // namespace corrow::expr
