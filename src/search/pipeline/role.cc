#include "search/pipeline/role.h"

#include <algorithm>

#include "search/pipeline/plan.h"

namespace corrow {

using expr::Expression;

std::pair<Expression, Expression> split_by(const Expression& cut, expr::Source source) {
  if (!cut.reads(source)) return {cut, Expression()};
  std::vector<Expression> without;
  std::vector<Expression> with;
  for (const Expression& part : cut.conjuncts()) (part.reads(source) ? with : without).push_back(part);
  return {Expression::all_of(without), Expression::all_of(with)};
}

EventRole::EventRole(std::string role_name, const Expression& whole_cut, const Plan& plan)
    : name(std::move(role_name)),
      cut(whole_cut),
      own_cut(split_by(cut, expr::Source::kClass).first, plan),
      class_cut(split_by(cut, expr::Source::kClass).second, plan) {}

}  // namespace corrow
