#include "search/pipeline/plain_forms.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "expr/estimate.h"
#include "expr/lengths.h"
#include "search/pipeline/role.h"
#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::kInfinity;
using expr::Node;
using expr::Op;
using expr::Source;
using expr::Subject;
using expr::ValueSet;

// The same with `difference` for each `one - other`, and its negative for each `other - one`.
Expression with_difference(const Expression& cut, const Input& one, const Input& other,
                           const Input& difference) {
  return with_parts_replaced(cut, [&](const Expression& part) -> std::optional<Expression> {
    const Node& node = part.root();
    if (!is_difference_of_events(node)) return std::nullopt;
    const Input &left = node.operands[0]->input, &right = node.operands[1]->input;
    if (left == one && right == other) return expression_of(difference);
    if (left == other && right == one) return Expression::of(Op::kNegate, {expression_of(difference)});
    return std::nullopt;
  });
}

bool is_equality(const Expression& test, const Input& one, const Input& other, const Schema& schema) {
  const Node& node = test.root();
  if (node.op == Op::kNot && node.operands[0]->op == Op::kNotEqual)
    return std::ranges::all_of(node.operands[0]->operands,
                               [](const expr::NodePtr& each) { return each->op == Op::kInput; });
  const auto field = std::ranges::find(schema, one.name, &Field::name);
  if (field == schema.end() || is_float(field->type)) return false;
  const Input gap = Input::column("#difference");
  const Expression by_gap = with_difference(test, one, other, gap);
  return by_gap.inputs() == std::vector{gap} && !can_fail(by_gap, {{gap, ValueSet::between(0, 0)}}) &&
         !can_pass(by_gap, {{gap, ValueSet::between(1, kInfinity, true)}}) &&
         !can_pass(by_gap, {{gap, ValueSet::between(-kInfinity, -1)}});
}

void spell_out_equalities(Expression& where, const Schema& schema) {
  std::vector<Expression> parts = where.conjuncts();
  bool changed = false;
  for (Expression& part : parts) {
    const std::vector<Input> inputs = part.inputs();
    if (inputs.size() != 2 || !std::ranges::all_of(inputs, is_users_column) ||
        inputs[0].name != inputs[1].name || !is_equality(part, inputs[0], inputs[1], schema))
      continue;
    std::vector<Expression> columns;
    with_parts_replaced(part, [&](const Expression& each) -> std::optional<Expression> {
      if (each.root().op == Op::kInput && (columns.empty() || columns[0].root().input != each.root().input))
        columns.push_back(each);
      return std::nullopt;
    });
    part = Expression::of(Op::kEqual, {columns[0], columns[1]}, part.root().span);
    changed = true;
  }
  if (changed) where = Expression::of(Op::kAnd, parts, where.root().span);
}

// The most that `input` can be in size, or infinity if it can be NaN.
double reach_of(const Expression& where, const Input& input, const expr::Assumptions& known) {
  const expr::Estimate values = proved_values(where, input, known);
  return values.nan ? kInfinity : std::max({-values.range.low, values.range.high, 0.0});
}

// That of a box or a cylinder.
double radius_by_axes(Expression where, const Input& distance, const expr::Assumptions& known) {
  auto gap_along = [](char axis) { return Input::column(std::string{'#', axis}); };
  for (const char axis : {'x', 'y', 'z'})
    where = with_difference(where, Input::column({axis}, distance.subject),
                            Input::column({axis}, distance.from), gap_along(axis));
  double squared = 0;
  for (const char axis : {'x', 'y', 'z'}) squared += std::pow(reach_of(where, gap_along(axis), known), 2);
  constexpr double kRounding = 1e-12;
  return std::sqrt(squared) * (1 + kRounding) + kRounding;
}

bool can_take_limits(const Input& input) {
  return input.source == Source::kR || input.source == Source::kRho ||
         (input.source == Source::kColumn && !is_run_or_time(input));
}

// What the members' own cuts imply of the inputs that `where` reads. Each is worked out when first needed.
class MemberLimits {
 public:
  explicit MemberLimits(const SearchSpec& search) : search_(search) {}

  expr::Assumptions of(std::span<const Input> inputs) {
    if (!all_) find_all();
    expr::Assumptions known;
    for (const Input& input : inputs) {
      const auto found = all_->find(input);
      if (found != all_->end()) known.insert(*found);
    }
    return known;
  }

 private:
  void find_all() {
    all_.emplace();
    const expr::Estimator estimator(search_.where);
    for (const Input& input : estimator.inputs())
      if (input.source == Source::kDistance)
        if (const auto radius = proved_radius(search_.where, input, {}))
          (*all_)[input] = ValueSet::between(0, *radius);
    for (const Subject member : {Subject::kPrompt, Subject::kDelayed}) {
      std::vector<Input> own;
      for (const Input& input : estimator.inputs())
        if (can_take_limits(input) && input.subject == member)
          own.push_back({.source = input.source, .name = input.name});
      const std::vector values =
          implied_each(member == Subject::kPrompt ? search_.prompt : search_.delayed, own);
      for (const auto& [input, its] : std::views::zip(own, values))
        (*all_)[{.source = input.source, .subject = member, .name = input.name}] = its;
    }
  }

  const SearchSpec& search_;
  std::optional<expr::Assumptions> all_;
};

// Adds the limits on a member's inputs that `test`, which reads both members, sets.
void add_limits(const Expression& test, MemberLimits& limits, Subject member, std::vector<Expression>& cuts) {
  const expr::Estimator estimator(test);
  std::vector<Input> own = estimator.inputs();
  std::erase_if(own, [&](const Input& input) { return !can_take_limits(input) || input.subject != member; });
  if (own.empty()) return;
  const expr::Assumptions known = limits.of(estimator.inputs());
  for (auto [input, values] : std::views::zip(own, implied_each(test, own, known))) {
    if (values.nan && input.source != Source::kColumn) {  // The test may not name it, as of a midpoint.
      const expr::Estimate proved = proved_values(test, input, known);
      values = ValueSet::between(proved.range.low, proved.range.high, proved.nan);
    }
    const auto [low, high] = values.hull();
    const Expression value = expression_of({.source = input.source, .name = input.name});
    const expr::Range before = known.contains(input) ? known.at(input).hull() : expr::Range{};
    if (values.nan) continue;
    if (low > before.low)
      cuts.push_back(Expression::of(Op::kLessEqual, {Expression::of(expr::Number::of(low)), value}));
    if (high < before.high)
      cuts.push_back(Expression::of(Op::kLessEqual, {value, Expression::of(expr::Number::of(high))}));
  }
}

// `max(a, b) < c` passes only if `a < c` and `b < c` do, and likewise `c < min(a, b)`.
void add_limits_of_each(const Expression& test, std::vector<Expression>& tests) {
  const Node& node = test.root();
  if (node.op != Op::kLess && node.op != Op::kLessEqual) return;
  for (const size_t side : {0, 1}) {
    if (node.operands[side]->op != (side == 0 ? Op::kMax : Op::kMin) ||
        node.operands[1 - side]->op != Op::kNumber)
      continue;
    for (const expr::NodePtr& each : node.operands[side]->operands) {
      std::vector sides{Expression(node.operands[0]), Expression(node.operands[1])};
      sides[side] = Expression(each);
      tests.push_back(Expression::of(node.op, sides, node.span));
    }
  }
}

}  // namespace

void spell_out_equalities(SearchSpec& search, const Schema& schema) {
  spell_out_equalities(search.where, schema);
  for (ClassSpec& each : search.classes) spell_out_equalities(each.where, schema);
  for (LookSpec& veto : search.vetoes) spell_out_equalities(veto.where, schema);
  for (NearSpec& near : search.near) spell_out_equalities(near.look.where, schema);
}

std::optional<Same> same_in(const Expression& test, Subject visitor, const Schema& schema) {
  const Node& node = test.root();
  if (node.op != Op::kEqual) return std::nullopt;
  const Node &left = *node.operands[0], &right = *node.operands[1];
  const Input &a = left.input, &b = right.input;
  if (left.op != Op::kInput || right.op != Op::kInput || a.source != Source::kColumn ||
      b.source != Source::kColumn || a.name != b.name || (a.subject == visitor) == (b.subject == visitor))
    return std::nullopt;
  const size_t column = std::ranges::find(schema, a.name, &Field::name) - schema.begin();
  return {{a.subject == visitor ? b.subject : a.subject, column}};
}

void spell_out_empty_nears(SearchSpec& search) {
  if (search.shifts || search.every_third) return;  // A near then looks in one place, and a veto in two.
  std::vector<Expression> parts = search.where.conjuncts();
  for (const NearSpec& near : search.near) {
    const Input count{.source = Source::kNear, .name = near.look.name + "_count"};
    auto asks_for_none = [&](const Expression& part) {
      return part.inputs() == std::vector{count} && !can_fail(part, {{count, ValueSet::between(0, 0)}}) &&
             !can_pass(part, {{count, ValueSet::between(1, kInfinity)}});
    };
    if (std::erase_if(parts, asks_for_none) == 0) continue;
    search.vetoes.push_back(near.look);
    search.vetoes.back().place = Subject::kPrompt;
    search.where = Expression::all_of(parts);
  }
}

void move_own_tests(SearchSpec& search) {
  auto move = [](Expression& where, Subject event, Expression& cut) {
    std::vector<Expression> own{cut}, rest;
    for (const Expression& part : where.conjuncts()) {
      const bool is_own =
          std::ranges::all_of(part.inputs(), [&](const Input& input) { return input.subject == event; });
      is_own ? own.push_back(part.with_subject(event, Subject::kEvent)) : rest.push_back(part);
    }
    if (own.size() > 1) cut = Expression::all_of(own), where = Expression::all_of(rest);
  };
  for (ClassSpec& each : search.classes) move(each.where, Subject::kOther, each.with);
  for (LookSpec& veto : search.vetoes) move(veto.where, Subject::kEvent, veto.events);
  for (NearSpec& near : search.near) move(near.look.where, Subject::kEvent, near.look.events);
}

bool is_shown(const SearchRequest& request, const std::string& column) {
  auto reads = [&](const Expression& used) {
    return std::ranges::contains(used.inputs(), Input{.source = Source::kNear, .name = column});
  };
  const std::vector<std::string>& chosen = request.search.columns;
  return (request.output == SearchOutput::kRows &&
          (chosen.empty() || std::ranges::contains(chosen, column))) ||
         (request.weight && reads(*request.weight)) ||
         std::ranges::any_of(request.axes, reads, &AxisSpec::of);
}

int64_t largest_count_needed(const SearchRequest& request, const NearSpec& near) {
  const Input count{.source = Source::kNear, .name = near.look.name + "_count"};
  if (near.pick == NearSpec::Pick::kAll || is_shown(request, count.name)) return INT64_MAX;
  constexpr int64_t kLargestTried = 64;
  int64_t enough = 0;
  for (const Expression& test : tests_in(request.search.where)) {
    if (!std::ranges::contains(test.inputs(), count)) continue;
    auto is_settled = [&] {
      const expr::Assumptions known{{count, ValueSet::between(static_cast<double>(enough), kInfinity)}};
      return !can_pass(test, known) || !can_fail(test, known);
    };
    for (; !is_settled(); enough = 2 * enough + 1)
      if (enough > kLargestTried) return INT64_MAX;
  }
  return enough;
}

std::optional<double> proved_radius(const Expression& where, const Input& distance,
                                    const expr::Assumptions& known) {
  if (std::ranges::none_of(where.inputs(), is_position)) return std::nullopt;
  // A plain limit is taken to the last bit, so that nothing is left to test within the sphere.
  const ValueSet plain = implied(where, distance, known);
  double radius = plain.nan ? kInfinity : plain.hull().high;
  if (!(radius >= 0 && radius < kFarthest)) radius = reach_of(where, distance, known);
  if (radius >= kFarthest) radius = radius_by_axes(where, distance, known);
  return radius < kFarthest ? std::optional(radius) : std::nullopt;
}

Expression member_cut(const SearchSpec& search, Subject member) {
  std::vector cuts{member == Subject::kPrompt ? search.prompt : search.delayed};
  MemberLimits limits(search);
  std::vector<Expression> parts = search.where.conjuncts();
  for (size_t at = 0; at < parts.size(); ++at) {
    const Expression part = parts[at];
    if (part.uses(Subject::kPrompt) && part.uses(Subject::kDelayed)) add_limits_of_each(part, parts);
    // A shift moves `time`.
    const Expression own = own_cut(part, member).relaxed([&](const Expression& test) {
      return !search.shifts || !std::ranges::contains(test.inputs(), Input::column("time"));
    });
    if (!own.inputs().empty() && can_fail(own)) cuts.push_back(own);
    if (part.uses(Subject::kPrompt) && part.uses(Subject::kDelayed)) add_limits(part, limits, member, cuts);
  }
  return Expression::all_of(cuts);
}

}  // namespace corrow
