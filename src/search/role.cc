#include "search/role.h"

#include <algorithm>
#include <cmath>

#include "search/plan.h"

namespace corrow {
namespace {

using expr::Expression;

constexpr size_t kMostFilterRanges = 4;

// Exactly the float32 values that lie in `range`.
kernels::FloatRange rounded_inward(expr::Range range) {
  auto low = static_cast<float>(range.low);
  auto high = static_cast<float>(range.high);
  return {low < range.low ? std::nextafter(low, INFINITY) : low,
          high > range.high ? std::nextafter(high, -INFINITY) : high};
}

std::optional<Role::EnergyFilter> make_energy_filter(const Expression& cut, const Plan& plan) {
  const Schema& schema = plan.schema();
  auto column = std::ranges::find(schema, Field{"energy", Type::kFloat32});
  if (column == schema.end()) return std::nullopt;
  expr::Input energy = expr::Input::column(column->name);
  expr::ValueSet values = expr::implied(cut, energy);
  if (values.nan || values.ranges.size() > kMostFilterRanges) return std::nullopt;
  Role::EnergyFilter filter{.column = static_cast<size_t>(column - schema.begin()),
                            .rest = plan.compile_cut(left_to_test(cut, {{energy, values}}))};
  for (expr::Range range : values.ranges) filter.ranges.push_back(rounded_inward(range));

  const expr::Input r{.source = expr::Source::kR};
  const expr::ValueSet radii = expr::implied(cut, r);
  const double radius = radii.hull().high;
  auto is_float32 = [&](size_t axis) { return schema[axis].type == Type::kFloat32; };
  if (radii.nan || !(radius >= 0 && radius < kFarthest) || !plan.position_columns ||
      !std::ranges::all_of(*plan.position_columns, is_float32))
    return filter;
  filter.r_squared = largest_square_within(radius);
  filter.rest_inside =
      plan.compile_cut(left_to_test(cut, {{energy, values}, {r, expr::ValueSet::between(0, radius)}}));
  return filter;
}

}  // namespace

double largest_square_within(double radius) {
  double squared = radius * radius;
  while (std::sqrt(squared) > radius) squared = std::nextafter(squared, 0);
  while (std::sqrt(std::nextafter(squared, INFINITY)) <= radius) squared = std::nextafter(squared, INFINITY);
  return squared;
}

std::pair<Expression, Expression> split_by(const Expression& cut, expr::Source source) {
  std::vector<Expression> without;
  std::vector<Expression> with;
  for (const Expression& part : cut.conjuncts())
    (std::ranges::contains(part.inputs(), source, &expr::Input::source) ? with : without).push_back(part);
  if (with.empty()) return {cut, Expression()};
  return {Expression::all_of(without), Expression::all_of(with)};
}

Expression left_to_test(const Expression& cut, const expr::Assumptions& known) {
  std::vector<Expression> parts = cut.conjuncts();
  std::erase_if(parts, [&](const Expression& part) { return !expr::can_fail(part, known); });
  return Expression::all_of(parts);
}

Role::Role(std::string role_name, const Expression& whole_cut, const Plan& plan)
    : name(std::move(role_name)), cut(whole_cut) {
  auto [own, by_class] = split_by(cut, expr::Source::kClass);
  own_cut = plan.compile_cut(own);
  class_cut = plan.compile_cut(by_class);
  energy_filter = make_energy_filter(own, plan);

  std::vector<expr::Input> inputs = cut.inputs();
  expr::Assumptions unflagged;
  for (const Field& field : plan.schema()) {
    expr::Input input = expr::Input::column(field.name);
    if (!std::ranges::contains(inputs, input)) continue;
    if (expr::ValueSet values = expr::implied(cut, input); values != expr::ValueSet::anything())
      limits.push_back({field.name, std::move(values)});
    if (field.type <= Type::kUInt64) unflagged[input] = expr::ValueSet::between(0, 0);
  }
  if (!unflagged.empty() && !expr::can_pass(cut, unflagged))
    for (const auto& [input, zero] : unflagged) flag_columns.push_back(input.name);
}

}  // namespace corrow
