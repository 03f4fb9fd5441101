#include "search/plan.h"

#include <algorithm>
#include <cmath>

#include "index/layers.h"
#include "search/reach.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

// Nullopt unless `where` fails for every distance above some finite one, and for NaN.
std::optional<double> proved_radius(const Expression& where, const expr::Input& distance,
                                    expr::Assumptions known) {
  expr::ValueSet values = expr::implied(where, distance);
  if (double radius = values.hull().high; !values.nan && radius >= 0 && radius < kFarthest) return radius;
  // A cut on distance and time together may still keep within the skim.
  known[distance] = expr::ValueSet::between(kNeighbourDistance, expr::kInfinity, true);
  return expr::can_pass(where, known) ? std::nullopt : std::optional(kNeighbourDistance);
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
    for (const LookSpec& spec : search.vetoes) add_veto(spec);
    for (const NearSpec& spec : search.near) add_near(spec);
    add_where();
    if (plan_.request.output == SearchOutput::kLiveTime)
      plan_.roles[plan_.sample_role = add_role("sample", {})].needs_lone_events = "it samples all events";
  }

 private:
  Offsets pair_window() const { return plan_.search().window.value_or(Offsets{}); }

  // Where the end of a window can lie, from one of the anchor's events.
  Offsets measured_from(Subject origin, WindowEnd end) const {
    auto [low, high] = pair_window();
    if (end.anchor == origin) return {end.offset, end.offset};
    return end.anchor == Subject::kDelayed ? Offsets{end.offset + low, end.offset + high}
                                           : Offsets{end.offset - high, end.offset - low};
  }

  size_t add_role(std::string name, const Expression& cut) {
    plan_.roles.emplace_back(std::move(name), cut, plan_);
    return plan_.roles.size() - 1;
  }

  void add_where() {
    auto [where, near_where] = split_by(plan_.search().where, expr::Source::kNear);
    plan_.near_where = plan_.compile_cut(near_where);
    plan_.pair_condition = condition(where, Subject::kDelayed);
    Role& prompt = plan_.roles[Plan::kPromptRole];
    if (!plan_.search().window) {
      prompt.needs_lone_events = "it is a search for single events";
      return;
    }
    Look pairing{Plan::kDelayedRole,
                 {Subject::kPrompt, pair_window().low},
                 {Subject::kPrompt, pair_window().high},
                 plan_.pair_condition};
    prompt.needs_lone_events = plan_.roles[Plan::kDelayedRole].needs_lone_events =
        plan_.request.output == SearchOutput::kCutFlow ? "a cut flow counts pairs at any distance"
                                                       : why_not_neighbours(pairing);
  }

  // Finds the sphere that `where` implies, if any.
  Condition condition(const Expression& where, Subject visitor) const {
    Condition whole{.visitor = visitor, .program = plan_.compile_cut(where)};
    if (!plan_.position_columns || !where.uses(visitor)) return whole;
    expr::Assumptions known;
    if (visitor == Subject::kDelayed)
      known[expr::Input::dt()] =
          expr::ValueSet::between(0, std::nextafter(static_cast<double>(pair_window().high), INFINITY));
    for (Subject centre : {Subject::kPrompt, Subject::kDelayed, Subject::kEvent}) {
      if (centre == visitor || !where.uses(centre)) continue;
      auto distance = visitor == Subject::kEvent ? expr::Input::distance(centre, visitor)
                                                 : expr::Input::distance(visitor, centre);
      std::optional<double> radius = proved_radius(where, distance, known);
      if (!radius) continue;
      known[distance] = expr::ValueSet::between(0, *radius);
      whole.sphere = {centre, *radius, largest_square_within(*radius),
                      plan_.compile_cut(left_to_test(where, known))};
      break;
    }
    return whole;
  }

  // Empty if every match of `look` is a neighbour of one of its anchor's events, as the skim defines them.
  std::string_view why_not_neighbours(const Look& look) const {
    const auto& sphere = look.condition.sphere;
    if (plan_.request.output == SearchOutput::kLiveTime) return "live time looks around moments, not events";
    if (!sphere)
      return "`where` is not proved to limit the distance (a negated limit passes events without a position)";
    if (sphere->radius > kNeighbourDistance) return "`where` allows more than 3 m";
    bool short_enough = measured_from(sphere->centre, look.from).low >= -kNeighbourTime &&
                        measured_from(sphere->centre, look.to).high <= kNeighbourTime;
    return short_enough ? "" : "its window reaches further than 2 ms";
  }

  void note_neighbours(const Look& look) {
    if (std::string_view why = why_not_neighbours(look); !why.empty())
      plan_.roles[look.role].needs_lone_events = why;
  }

  void add_veto(const LookSpec& spec) {
    VetoPlan veto{spec.name, looks_of(spec, add_role(spec.name, spec.events))};
    for (const Look& look : veto.looks) {
      note_neighbours(look);
      add_prompt_looks(look, veto);
    }
    plan_.vetoes.push_back(std::move(veto));
  }

  void add_prompt_looks(const Look& look, VetoPlan& veto) const {
    Offsets from = measured_from(Subject::kPrompt, look.from);
    Offsets to = measured_from(Subject::kPrompt, look.to);
    const auto& program = look.condition.program;
    bool needs_delayed =
        program && std::ranges::contains(program->inputs(), Subject::kDelayed, &expr::Input::subject);
    veto.possibly.push_back({look.role,
                             {Subject::kPrompt, from.low},
                             {Subject::kPrompt, to.high},
                             needs_delayed ? Condition{} : look.condition});
    // The times that all the prompt's pairs look at, short of those at which the event might be their own.
    Offsets shared{from.high, std::min<Nanos>(to.low, -1)};
    if (!needs_delayed && shared.low <= shared.high)
      veto.surely.push_back(
          {look.role, {Subject::kPrompt, shared.low}, {Subject::kPrompt, shared.high}, look.condition});
  }

  void add_class(const ClassSpec& spec) {
    Look look{add_role("with of " + spec.name, spec.with),
              {Subject::kEvent, spec.window.low},
              {Subject::kEvent, spec.window.high},
              condition(spec.where, Subject::kOther)};
    note_neighbours(look);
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
    for (const Look& look : near.looks) note_neighbours(look);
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
  scope = prompt_scope(search(), *timeline);
  columns = json.contains(kVariantsKey)
                ? common_schema(*timeline, json[kVariantsKey].get<std::vector<uint32_t>>())
                : common_schema(*timeline, scope, reach);
  position_columns = find_position(schema());
  Planner(*this).plan_search();
}

expr::Program Plan::compile(const Expression& expression) const {
  auto in_run = [&](const Timeline::Run* run) {
    return expr::Program(expression,
                         expr::Layout::of(*run->schema, std::format("run {}", run->number), &near_schema));
  };
  if (columns.variants.size() == 1) return in_run(columns.variants.front());
  for (const Timeline::Run* run : columns.variants) in_run(run);

  // A snapshot without events has no columns to check against, and its searches find nothing.
  Schema assumed = schema();
  if (timeline->segments.empty())
    for (const expr::Input& input : expression.inputs())
      if (!std::ranges::contains(assumed, input.name, &Field::name))
        assumed.push_back({input.name, Type::kInt64});
  auto layout = expr::Layout::of(assumed, "the runs in reach", &near_schema);
  layout.guessed = timeline->segments.empty();
  return {expression, layout};
}

std::optional<expr::Program> Plan::compile_cut(const Expression& cut) const {
  return cut.passes_everything() ? std::nullopt : std::optional(compile(cut));
}

}  // namespace corrow
