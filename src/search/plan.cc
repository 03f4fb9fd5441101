#include "search/plan.h"

#include <algorithm>

#include "search/reach.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

// The conjuncts of a cut that read no input of `source`, and those that do.
std::pair<Expression, Expression> split_by(const Expression& cut, expr::Source source) {
  std::vector<Expression> without;
  std::vector<Expression> with;
  for (const Expression& part : cut.conjuncts())
    (std::ranges::contains(part.inputs(), source, &expr::Input::source) ? with : without).push_back(part);
  if (with.empty()) return {cut, Expression()};
  return {Expression::all_of(without), Expression::all_of(with)};
}

std::optional<std::array<size_t, 3>> find_position(const Schema& schema) {
  std::array<size_t, 3> columns{};
  for (size_t axis = 0; axis < columns.size(); ++axis) {
    columns[axis] = std::ranges::find(schema, std::string(1, "xyz"[axis]), &Field::name) - schema.begin();
    if (columns[axis] == schema.size()) return std::nullopt;
  }
  return columns;
}

// Fills in the roles of a plan, and everything that refers to them.
class Planner {
 public:
  explicit Planner(Plan& plan) : plan_(plan) {}

  void plan_search() {
    const SearchSpec& search = plan_.search();
    add_role("prompt", search.prompt);
    if (search.window) add_role("delayed", search.delayed);
    for (const ClassSpec& spec : search.classes) add_class(spec);
    for (const LookSpec& spec : search.vetoes)
      plan_.vetoes.push_back({spec.name, looks_of(spec, add_role(spec.name, spec.events))});
    for (const NearSpec& spec : search.near) add_near(spec);
    auto [where, near_where] = split_by(search.where, expr::Source::kNear);
    plan_.pair_condition = condition(where, Subject::kDelayed);
    plan_.near_where = compile_cut(near_where);
  }

 private:
  std::optional<expr::Program> compile_cut(const Expression& cut) const {
    return cut.passes_everything() ? std::nullopt : std::optional(plan_.compile(cut));
  }

  size_t add_role(std::string name, const Expression& cut) {
    auto [own_cut, class_cut] = split_by(cut, expr::Source::kClass);
    plan_.roles.push_back({std::move(name), cut, compile_cut(own_cut), compile_cut(class_cut)});
    return plan_.roles.size() - 1;
  }

  Condition condition(const Expression& where, Subject visitor) const {
    return {visitor, compile_cut(where)};
  }

  void add_class(const ClassSpec& spec) {
    Look look{add_role("with of " + spec.name, spec.with),
              {Subject::kEvent, spec.window.low},
              {Subject::kEvent, spec.window.high},
              condition(spec.where, Subject::kOther)};
    plan_.classes.push_back({spec.name, plan_.compile(spec.events), std::move(look)});
  }

  Look around_member(const LookSpec& spec, size_t role, Subject member) const {
    return {role,
            {member, spec.from.offset},
            {member, spec.to.offset},
            condition(spec.where.with_subject(Subject::kMember, member), Subject::kEvent)};
  }

  // The delayed event is the later, so the two windows overlap from its start to the prompt's end.
  Look around_both(const LookSpec& spec, size_t role) const {
    Expression where =
        spec.where.passes_everything()
            ? spec.where
            : Expression::all_of({spec.where.with_subject(Subject::kMember, Subject::kPrompt),
                                  spec.where.with_subject(Subject::kMember, Subject::kDelayed)});
    return {role,
            {Subject::kDelayed, spec.from.offset},
            {Subject::kPrompt, spec.to.offset},
            condition(where, Subject::kEvent)};
  }

  std::vector<Look> looks_of(const LookSpec& spec, size_t role) const {
    switch (spec.around) {
      case Around::kNone:
        return {{role, spec.from, spec.to, condition(spec.where, Subject::kEvent)}};
      case Around::kEither:
        return {around_member(spec, role, Subject::kPrompt), around_member(spec, role, Subject::kDelayed)};
      case Around::kBoth:
        return {around_both(spec, role)};
    }
    std::unreachable();
  }

  void add_near(const NearSpec& spec) {
    size_t role = add_role(spec.look.name, spec.look.events);
    NearPlan near{.looks = looks_of(spec.look, role), .pick_last = spec.pick_last};
    if (spec.look.around == Around::kEither) near.overlap = around_both(spec.look, role);
    plan_.near_schema.push_back({spec.look.name + "_count", Type::kInt64});
    for (const NearSpec::Output& output : spec.outputs) {
      near.outputs.push_back(plan_.compile(output.value));
      plan_.near_schema.push_back({output.name, near.outputs.back().type()});
    }
    plan_.near.push_back(std::move(near));
  }

  Plan& plan_;
};

}  // namespace

Plan::Plan(const Json& json, std::shared_ptr<const Timeline> snapshot)
    : timeline(std::move(snapshot)), request(parse_search_request(json)), reach(reach_of(request)) {
  const SearchSpec& spec = search();
  if (spec.runs || spec.times || spec.events || spec.gap_margin > 0) scope = prompt_scope(spec, *timeline);
  columns = common_schema(*timeline, scope, reach);
  position_columns = find_position(schema());
  Planner(*this).plan_search();
}

expr::Program Plan::compile(const Expression& expression) const {
  auto in_run = [&](const CommonSchema::Variant& variant) {
    return expr::Program(expression,
                         expr::Layout::of(*variant.schema, std::format("run {}", variant.run), &near_schema));
  };
  if (columns.variants.size() == 1) return in_run(columns.variants.front());
  for (const CommonSchema::Variant& variant : columns.variants) in_run(variant);

  // A snapshot without events has no columns to check against, and its searches find nothing.
  Schema assumed = schema();
  if (timeline->segments.empty())
    for (const expr::Input& input : expression.inputs())
      if (!std::ranges::contains(assumed, input.name, &Field::name))
        assumed.push_back({input.name, Type::kInt64});
  return {expression, expr::Layout::of(assumed, "the runs in reach", &near_schema)};
}

std::span<const Interval> Plan::prompt_times(size_t run) const {
  return scope.empty() ? std::span(&kAllTime, 1) : std::span(scope[run]);
}

}  // namespace corrow
