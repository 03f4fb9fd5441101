#include "search/pipeline/condition.h"

#include <algorithm>
#include <cmath>

#include "expr/lengths.h"
#include "search/pipeline/plan.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

// The event whose distance from the visitor `node` squares by the very steps that `distance` takes.
std::optional<Subject> centre_of_squares(const Plan& plan, Subject visitor, const expr::Node& node) {
  using enum expr::Op;
  if (node.op != kAdd || node.operands[0]->op != kAdd) return std::nullopt;
  const std::array terms{node.operands[0]->operands[0], node.operands[0]->operands[1], node.operands[1]};
  std::optional<Subject> centre;
  for (size_t axis = 0; const expr::NodePtr& term : terms) {
    if (term->op != kPower || term->operands[1]->op != kNumber || term->operands[1]->number.real != 2 ||
        !expr::is_difference_of_events(*term->operands[0]))
      return std::nullopt;
    const expr::Node &one = *term->operands[0]->operands[0], &other = *term->operands[0]->operands[1];
    const Subject own = (one.input.subject == visitor ? other : one).input.subject;
    if (expr::axis_of(one) != axis || expr::axis_of(other) != axis || own != centre.value_or(own) ||
        (one.input.subject == visitor) == (other.input.subject == visitor) ||
        !is_float(plan.schema()[(*plan.position_columns)[axis]].type))
      return std::nullopt;
    centre = own;
    ++axis;
  }
  return centre;
}

// If `whole` is just a limit on the visitor's distance from another event, perhaps negated or written out.
std::optional<Condition::Reach> sphere_in(const Plan& plan, Subject visitor, const expr::Node& whole) {
  using enum expr::Op;
  const bool is_negated = whole.op == kNot;
  const expr::Node& test = is_negated ? *whole.operands[0] : whole;
  if (test.op != kLess && test.op != kLessEqual) return std::nullopt;
  const expr::Node& value = *test.operands[is_negated];
  const Expression bound(test.operands[!is_negated]);
  const expr::Input& input = value.input;
  std::optional<Subject> centre;
  if (value.op == kInput && input.source == expr::Source::kDistance &&
      (input.subject == visitor) != (input.from == visitor))
    centre = input.subject == visitor ? input.from : input.subject;
  else
    centre = centre_of_squares(plan, visitor, value.op == kSqrt ? *value.operands[0] : value);
  if (!centre || !bound.inputs().empty()) return std::nullopt;
  double limit = expr::Program::constant(bound).real;
  if (!(limit > 0 && limit < expr::kExactInFloat)) return std::nullopt;
  if ((test.op == kLess) != is_negated) limit = std::nextafter(limit, 0);
  if (value.op == kAdd) return {{*centre, std::sqrt(limit), limit, is_negated}};
  return {{*centre, limit, largest_square_within(limit), is_negated}};
}

// The sphere that `parts` imply, in any wording. Takes from them those that the sphere settles.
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
    return {{centre, *radius, largest_square_within(*radius)}};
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
  tube.squared = largest_square_within(tube.radius);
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
    if (plan.position_columns) {
      std::erase_if(parts, [&](const Expression& part) {
        return !reach && (reach = sphere_in(plan, visitor, part.root()));
      });
      if (!reach) reach = take_sphere(plan, visitor, parts);
    }
    std::erase_if(parts, [&](const Expression& part) {
      return (plan.position_columns && !reach && (reach = tube_in(plan, visitor, part.root()))) ||
             (!same && (same = same_integers_in(plan, visitor, part)));
    });
  }
  rest = Filter(Expression::all_of(parts), plan);
}

}  // namespace corrow
