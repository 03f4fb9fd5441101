#include "search/pipeline/role.h"

#include <algorithm>
#include <cmath>

#include "search/pipeline/plan.h"

namespace corrow {

using expr::Expression;

double largest_square_within(double radius) {
  double squared = radius * radius;
  while (std::sqrt(squared) > radius) squared = std::nextafter(squared, 0);
  while (std::sqrt(std::nextafter(squared, INFINITY)) <= radius) squared = std::nextafter(squared, INFINITY);
  return squared;
}

std::pair<Expression, Expression> split_by(const Expression& cut, expr::Source source) {
  if (!cut.reads(source)) return {cut, Expression()};
  std::vector<Expression> without;
  std::vector<Expression> with;
  for (const Expression& part : cut.conjuncts()) (part.reads(source) ? with : without).push_back(part);
  return {Expression::all_of(without), Expression::all_of(with)};
}

Expression left_to_test(const Expression& cut, const expr::Assumptions& known) {
  std::vector<Expression> parts = cut.conjuncts();
  std::erase_if(parts, [&](const Expression& part) { return !expr::can_fail(part, known); });
  return Expression::all_of(parts);
}

Role::Role(std::string role_name, const Expression& whole_cut, const Plan& plan)
    : name(std::move(role_name)),
      cut(whole_cut),
      own_cut(plan.compile_cut(split_by(cut, expr::Source::kClass).first)),
      class_cut(plan.compile_cut(split_by(cut, expr::Source::kClass).second)) {}

}  // namespace corrow
