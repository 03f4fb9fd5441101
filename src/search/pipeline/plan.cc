#include "search/pipeline/plan.h"

#include <algorithm>
#include <cmath>

#include "index/joined.h"
#include "search/pipeline/event_checks.h"
#include "search/pipeline/events.h"
#include "search/pipeline/name_check.h"
#include "search/pipeline/plain_forms.h"
#include "search/pipeline/thinning.h"
#include "search/spec/look_sides.h"
#include "search/spec/reach.h"
#include "search/spec/scope.h"
#include "search/spec/shifts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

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
    const Offsets window = search.window.value_or(Offsets{});
    plan_.stretches = search.shifts ? search.shifts->stretches(window) : std::vector{window};
    if (search.shifts) plan_.most_shifts_of_pair = search.shifts->most_within(window.high - window.low);
    for (const auto [low, high] : plan_.stretches)
      plan_.longest_window = std::max(plan_.longest_window, high - low);
    const bool needs_all =
        plan_.request.output == SearchOutput::kCutFlow || plan_.request.output == SearchOutput::kLiveTime;
    add_role("prompt", needs_all ? search.prompt : member_cut(search, Subject::kPrompt));
    if (search.window)
      add_role("delayed", needs_all ? search.delayed : member_cut(search, Subject::kDelayed));
    if (search.window)
      plan_.within_span =
          plan_.compile(SearchSpec{.window = Offsets{0, std::max<Nanos>(plan_.span().high, 0)}}.window_cut());
    for (const ClassSpec& spec : search.classes) add_class(spec);
    for (const LookSpec& spec : search.vetoes) add_veto(spec);
    for (const NearSpec& spec : search.near) add_near(spec);
    if (search.every_third)
      for (const std::string_view name : kThirdEventColumns)
        plan_.near_schema.push_back({std::format("{}_{}", search.near[*search.every_third].look.name, name),
                                     plan_.schema()[index_of(plan_.schema(), name)].type});
    add_where();
    plan_.check_yields = std::vector<Yield>(Plan::kFirstVetoCheck + plan_.vetoes.size());
    plan_thinnings(plan_);
  }

 private:
  size_t add_role(std::string name, const Expression& cut) {
    plan_.roles.emplace_back(std::move(name), cut, plan_);
    return plan_.roles.size() - 1;
  }

  void add_where() {
    auto [where, near_where] = split_by(plan_.search().where, expr::Source::kNear);
    plan_.near_where = plan_.compile_cut(near_where);
    plan_.pair_condition = Condition(plan_, where, Subject::kDelayed);
  }

  Look look(size_t role, WindowEnd from, WindowEnd to, const Expression& where,
            Subject visitor = Subject::kEvent) const {
    plan_.longest_window = std::max(plan_.longest_window, to.offset - from.offset);
    return {role, from, to, where, Condition(plan_, where, visitor)};
  }

  void add_veto(const LookSpec& spec) {
    const size_t role = add_role(spec.name, spec.events);
    plan_.vetoes.emplace_back(spec.name, looks_of(spec, role), spec.place);
  }

  void add_class(const ClassSpec& spec) {
    plan_.classes.push_back(
        {spec.name, plan_.compile(spec.brief_events()),
         look(add_role("with of " + spec.name, spec.with), {Subject::kEvent, spec.window.low},
              {Subject::kEvent, spec.window.high}, spec.where, Subject::kOther)});
    plan_.classes.back().look.at_least = spec.at_least;
    for (const expr::Input& input : Expression::all_of({spec.events, spec.with, spec.where}).inputs())
      if (input.source == expr::Source::kClass)
        plan_.classes[index_of(plan_.classes, input.name)].is_nested = true;
  }

  std::vector<Look> looks_of(const LookSpec& spec, size_t role) const {
    std::vector<Look> looks;
    for (const LookSpec& side : sides_of(spec)) looks.push_back(look(role, side.from, side.to, side.where));
    return looks;
  }

  void add_near(const NearSpec& spec) {
    size_t role = add_role(spec.look.name, spec.look.events);
    NearPlan near{
        .looks = looks_of(spec.look, role), .pick = spec.pick, .first_column = plan_.near_schema.size()};
    if (spec.closeness) {
      near.closeness = plan_.compile(*spec.closeness);
      const expr::Node& root = spec.closeness->root();
      if (root.op == expr::Op::kInput && root.input.source == expr::Source::kDistance)
        near.nearest_to = root.input.subject;
    }
    near.place = spec.look.place;
    if (spec.look.around == Around::kEither) {
      LookSpec both = spec.look;
      both.around = Around::kBoth;
      near.overlap = looks_of(both, role).front();
    }
    plan_.near_schema.push_back({spec.look.name + "_count", Type::kInt64});
    for (const NamedValue& output : spec.outputs) {
      near.outputs.push_back(plan_.compile(output.value));
      plan_.near_schema.push_back({output.name, near.outputs.back().type()});
    }
    for (const NamedValue& sum : spec.sums) {
      near.sums.push_back(plan_.compile(sum.value));
      plan_.near_schema.push_back({sum.name, Type::kFloat64});
    }
    plan_.near.push_back(std::move(near));
  }

  Plan& plan_;
};

}  // namespace

Plan::Plan(const Json& json, std::shared_ptr<const Timeline> snapshot)
    : Plan(parse_search_request(json), std::move(snapshot),
           json.contains(kVariantsKey) ? json[kVariantsKey] : Json()) {}

Plan::Plan(SearchRequest parsed, std::shared_ptr<const Timeline> snapshot, const Json& variants)
    : timeline(std::move(snapshot)),
      request(std::move(parsed)),
      needs(request.needs ? *request.needs : needs_of(request, {&search(), 1})) {
  scope = prompt_scope(search(), *timeline);
  columns = variants.is_null() ? common_schema(*timeline, search(), scope, needs.reach)
                               : common_schema(*timeline, variants.get<std::vector<uint32_t>>());
  position_columns = find_position(schema());
  if (variants.is_null()) check_names(*this);
  if (search().quality) off = search().quality->times_of(search().quality->off, *timeline, &scope);
  if (request.output != SearchOutput::kLiveTime) keep_members_in_scope(request.search, off, *timeline);
  spell_out_equalities(request.search, schema());
  using enum SearchOutput;
  // Otherwise the search is read as it was written, or for more than its own answer.
  const bool may_reword =
      request.skims && !request.stands_for_several &&
      std::ranges::contains(std::array{kRows, kCount, kHistogram, kCutFlow}, request.output);
  if (may_reword && request.output != kCutFlow) spell_out_empty_nears(request.search);
  if (may_reword) move_own_tests(request.search);
  Planner planner(*this);
  planner.plan_search();
  for (size_t index = 0; may_reword && index < near.size(); ++index)
    if (!near[index].overlap) near[index].enough = largest_count_needed(request, search().near[index]);
  picks = Picks(search().events, roles[kPromptRole].cut);
  plan_event_checks(*this);
  layer_chooser.emplace(*this);
  compiled_.reset();
}

Plan::~Plan() = default;

bool Plan::is_nullable(size_t column) const {
  return timeline->joined && timeline->joined->nullable().contains(schema()[column].name);
}

// Roles often share a class, and with it the nodes of its cut.
expr::Program Plan::compile(const Expression& expression) const {
  if (!compiled_) return compile_anew(expression);
  const auto known = compiled_->find(expression.shared_root());
  return known != compiled_->end()
             ? known->second
             : compiled_->emplace(expression.shared_root(), compile_anew(expression)).first->second;
}

expr::Program Plan::compile_anew(const Expression& expression) const {
  auto layout_of = [&](const Schema& schema, std::string origin) {
    auto layout = expr::Layout::of(schema, std::move(origin), &near_schema);
    if (timeline->joined) layout.nullable = &timeline->joined->nullable();
    layout.guessed = timeline->segments.empty();
    constexpr auto kExact = static_cast<Nanos>(expr::kExactInFloat);
    layout.has_large_times = !layout.guessed && (timeline->segments.front().stored.first_time < -kExact ||
                                                 timeline->watermark > kExact);
    return layout;
  };
  auto in_run = [&](const Timeline::Run* run, const Schema& own) {
    return expr::Program(expression, layout_of(own, "run " + std::to_string(run->number)));
  };
  if (columns.variants.size() == 1)
    return in_run(columns.variants.front(), *columns.variants.front()->schema);
  for (const Timeline::Run* run : columns.in_scope) in_run(run, *run->schema);
  // Other runs have no prompts, or no members at all, so they may lack what is read of those alone.
  auto require = [&](const std::set<std::string>& required, std::span<const Timeline::Run* const> runs) {
    for (const Timeline::Run* run : runs) {
      if (std::ranges::contains(columns.in_scope, run)) continue;
      Schema own = *run->schema;
      for (const Field& field : schema())
        if (needs.columns.contains(field.name) && !required.contains(field.name)) own.push_back(field);
      in_run(run, own);
    }
  };
  require(needs.columns_beyond, columns.of_delayed);
  require(needs.columns_around, columns.variants);

  // A snapshot without events has no columns to check against, and its searches find nothing.
  Schema assumed = schema();
  if (timeline->segments.empty())
    for (const expr::Input& input : expression.inputs())
      if (!std::ranges::contains(assumed, input.name, &Field::name))
        assumed.push_back({input.name, Type::kInt64});
  return {expression, layout_of(assumed, "the runs in reach")};
}

std::optional<expr::Program> Plan::compile_cut(const Expression& cut) const {
  return cut.passes_everything() ? std::nullopt : std::optional(compile(cut));
}

}  // namespace corrow
