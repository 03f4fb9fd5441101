#include "expr/units.h"

#include <algorithm>
#include <array>
#include <format>

namespace corrow::expr {
namespace {

constexpr Kind kRate{.time = -1};

// clang-format off
constexpr auto kUnits = std::to_array<Unit>({
    {"um", kLength, -3}, {"mm", kLength, 0}, {"cm", kLength, 1}, {"m", kLength, 3}, {"km", kLength, 6},
    {"ps", kTime, -3}, {"ns", kTime, 0}, {"us", kTime, 3}, {"ms", kTime, 6}, {"s", kTime, 9},
    {"min", kTime, 9, 60}, {"h", kTime, 9, 3600}, {"d", kTime, 9, 86400},
    {"eV", kEnergy, -6}, {"keV", kEnergy, -3}, {"MeV", kEnergy, 0}, {"GeV", kEnergy, 3}, {"TeV", kEnergy, 6},
    {"Hz", kRate, -9}, {"kHz", kRate, -6}, {"MHz", kRate, -3}, {"GHz", kRate, 0},
});
// clang-format on

}  // namespace

Kind product(const Kind& left, const Kind& right) {
  if (left.unknown || right.unknown) return kUnknownKind;
  return {left.length + right.length, left.time + right.time, left.energy + right.energy};
}

Kind power(const Kind& base, double exponent) {
  if (base.unknown) return kUnknownKind;
  return {base.length * exponent, base.time * exponent, base.energy * exponent};
}

Kind column_kind(std::string_view name) {
  if (name == "time") return kTime;
  if (name == "energy") return kEnergy;
  if (name == "x" || name == "y" || name == "z") return kLength;
  if (name == "run" || name == "event") return kPlain;
  return kUnknownKind;
}

std::string unit_name(const Kind& kind) {
  std::string above;
  std::string below;
  for (auto [name, exponent] : {std::pair{"mm", kind.length}, {"ns", kind.time}, {"MeV", kind.energy}}) {
    std::string factor = std::abs(exponent) == 1 ? name : std::format("{}**{}", name, std::abs(exponent));
    if (exponent > 0) above += (above.empty() ? "" : "*") + factor;
    if (exponent < 0) below += "/" + factor;
  }
  return (above.empty() && !below.empty() ? "1" : above) + below;
}

std::string describe(const Kind& kind) {
  if (kind == kLength) return "a length";
  if (kind == kTime) return "a time";
  if (kind == kEnergy) return "an energy";
  if (kind == kPlain || kind.unknown) return "a bare number";
  return "in " + unit_name(kind);
}

const Unit* find_unit(std::string_view name) {
  std::string plain(name);
  for (std::string_view micro : {"\u00b5", "\u03bc"})
    if (name.starts_with(micro)) plain.replace(0, micro.size(), "u");
  const auto* unit = std::ranges::find(kUnits, plain, &Unit::name);
  return unit == kUnits.end() ? nullptr : unit;
}

std::vector<std::string> unit_names() {
  std::vector<std::string> names;
  for (const Unit& unit : kUnits) names.emplace_back(unit.name);
  return names;
}

}  // namespace corrow::expr
