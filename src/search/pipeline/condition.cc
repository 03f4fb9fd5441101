#include "search/pipeline/condition.h"

#include <algorithm>
#include <cmath>

#include "expr/lengths.h"
#include "search/pipeline/plan.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

// Takes from `parts` those that the sphere settles.
std::optional<Condition::Reach> take_sphere(const Plan& plan, Subject visitor,
                                            std::vector<Expression>& parts) {
  const Expression where = Expression::all_of(parts);
  expr::Assumptions known;
  if (visitor == Subject::kDelayed)
    known[expr::Input::dt()] =
        expr::ValueSet::between(0, std::nextafter(static_cast<double>(plan.search().window->high), INFINITY));
  for (const Subject centre : {Subject::kPrompt, Subject::kDelayed, Subject::kEvent}) {
    if (centre == visitor || !where.uses(centre)) continue;
    const auto distance = visitor == Subject::kEvent ? expr::Input::distance(centre, visitor)
                                                     : expr::Input::distance(visitor, centre);
    const std::optional<double> radius = proved_radius(where, distance, known);
    if (!radius) continue;
    known[distance] = expr::ValueSet::between(0, *radius);
    std::erase_if(parts, [&](const Expression& part) { return !expr::can_fail(part, known); });
    return {{centre, *radius}};
  }
  return std::nullopt;
}

// If `test` is a limit on the distance from one of the anchor's events to a line of the visitor's.
std::optional<Condition::Reach> tube_in(const Plan& plan, Subject visitor, const expr::Node& test) {
  using enum expr::Op;
  if ((test.op != kLess && test.op != kLessEqual) || test.operands[0]->op != kLineDistance ||
      test.operands[1]->op != kNumber)
    return std::nullopt;
  const std::span operands = test.operands[0]->operands;
  const double limit = test.operands[1]->number.real;
  Condition::Reach tube{operands[0]->input.subject, test.op == kLess ? std::nextafter(limit, -1) : limit};
  if (tube.centre == visitor || !(tube.radius >= 0 && tube.radius < kFarthest)) return std::nullopt;
  for (size_t axis = 0; axis < 3; ++axis)
    if (expr::axis_of(*operands[axis]) != axis || operands[axis]->input.subject != tube.centre)
      return std::nullopt;
  for (const expr::NodePtr& operand : operands.subspan(3)) {
    const Expression value(operand);
    if (std::ranges::any_of(value.inputs(),
                            [&](const expr::Input& input) { return input.subject != visitor; }))
      return std::nullopt;
    tube.line.push_back(plan.compile(value));
  }
  return tube;
}

std::optional<Same> same_integers_in(const Plan& plan, Subject visitor, const Expression& test) {
  const std::optional<Same> same = same_in(test, visitor, plan.schema());
  const bool serves = same && same->column < plan.schema().size() && same->column != kTimeColumn &&
                      !is_float(plan.schema()[same->column].type) && !plan.is_nullable(same->column);
  return serves ? same : std::nullopt;
}

}  // namespace

Condition::Condition(const Plan& plan, const Expression& where, Subject event)
    : visitor(event), program(plan.compile_cut(where)) {
  if (!program) return;
  std::vector<Expression> parts = where.conjuncts();
  if (where.uses(visitor)) {
    if (plan.position_columns) reach = take_sphere(plan, visitor, parts);
    std::erase_if(parts, [&](const Expression& part) {
      return (plan.position_columns && !reach && (reach = tube_in(plan, visitor, part.root()))) ||
             (!same && (same = same_integers_in(plan, visitor, part)));
    });
  }
  rest = Filter(Expression::all_of(parts), plan);
}

}  // namespace corrow
