#include "search/band_choice.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace corrow {
namespace {

// Holds every value of the named column in the band.
expr::ValueSet values_in(const Footer& footer, const Band& band, const std::string& name) {
  auto field = std::ranges::find(footer.schema, name, &Field::name);
  if (field == footer.schema.end()) return expr::ValueSet::anything();
  auto [low, high, bits] = band.summary[field - footer.schema.begin()];
  return visit_type(field->type, [&]<class T>(T) -> expr::ValueSet {
    if constexpr (std::is_floating_point_v<T>) {
      expr::Range range{std::bit_cast<double>(low), std::bit_cast<double>(high)};
      return {range.low <= range.high ? std::vector{range} : std::vector<expr::Range>(), bits != 0};
    } else if constexpr (std::is_integral_v<T>) {
      // Beyond 2^53 the nearest float64 may lie on the wrong side.
      auto outward = [](T value, double toward) {
        auto nearest = static_cast<double>(value);
        return std::abs(nearest) < 0x1p53 ? nearest : std::nextafter(nearest, toward);
      };
      return {
          {{outward(static_cast<T>(low), -INFINITY), outward(static_cast<T>(high), INFINITY)}}, false, bits};
    } else {
      return expr::ValueSet::anything();
    }
  });
}

}  // namespace

bool may_pass(const Role& role, const Footer& footer, const Band& band) {
  for (const Role::Limit& limit : role.limits)
    if (expr::intersect(limit.values, values_in(footer, band, limit.column)).empty()) return false;
  if (role.flag_columns.empty()) return true;
  expr::Assumptions flags;
  bool all_zero = true;
  for (const std::string& column : role.flag_columns) {
    expr::ValueSet& values = flags[expr::Input::column(column)] = values_in(footer, band, column);
    all_zero &= values.hull() == expr::Range{0, 0} && !values.nan;
  }
  return !all_zero && expr::can_pass(role.cut, flags);
}

}  // namespace corrow
