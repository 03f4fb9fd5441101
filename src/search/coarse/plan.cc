#include "search/coarse/plan.h"

#include "search/coarse/code_verdicts.h"
#include "search/exact/events.h"
#include "search/exact/plain_forms.h"
#include "search/spec/look_sides.h"

namespace corrow::coarse {
namespace {

using expr::Expression;
using expr::Op;
using expr::Source;
using expr::Subject;

class Planner {
 public:
  Planner(const corrow::Plan& exact, Plan& plan) : exact_(exact), plan_(plan) {}

  void run() {
    const SearchSpec& search = exact_.search();
    for (const Role& role : exact_.roles) add_filter(role.cut);
    for (const auto& [spec, planned] : std::views::zip(search.classes, exact_.classes))
      plan_.classes.push_back({add_filter(spec.brief_events()), look_of(planned.look)});
    if (exact_.request.output == SearchOutput::kLiveTime) return;

    const auto [where, near_where] = split_by(search.where, Source::kNear);
    plan_.pair = match_of(where, exact_.sphere_of(where, Subject::kDelayed), Subject::kDelayed);
    if (!near_where.passes_everything()) add_nears(near_where);
    for (size_t index = 0; index < exact_.vetoes.size(); ++index) add_veto(index);
    for (size_t role = 0; role < exact_.roles.size() && exact_.is_member(role); ++role)
      add_dead_classes(role);
    if (exact_.request.output == SearchOutput::kCutFlow) plan_.dead_times = {}, plan_.member_looks = {};
    plan_.yields = std::vector<VetoYield>(plan_.vetoes.size() + Plan::kDearSteps);
    for (auto [yields, looks] : std::views::zip(plan_.member_yields, plan_.member_looks))
      yields = std::vector<VetoYield>(looks.size());
  }

 private:
  Formula formula_of(const Expression& expression) const {
    Formula formula{expr::Estimator(expression)};
    const size_t columns = exact_.schema().size();
    for (const expr::Input& input : formula.estimator.inputs()) {
      formula.columns.push_back(input.source == Source::kColumn ? index_of(exact_.schema(), input.name)
                                : input.source == Source::kR    ? columns + Formula::kR
                                : input.source == Source::kRho  ? columns + Formula::kRho
                                                                : SIZE_MAX);
      formula.others.push_back(input.source == Source::kClass ? index_of(exact_.classes, input.name)
                                                              : index_of(exact_.near_schema, input.name));
    }
    return formula;
  }

  std::shared_ptr<Limits> limits_of(const Formula& whole, const Expression& term) const {
    std::vector<Formula> settings;
    if (whole.columns.size() < 2) return std::make_shared<Limits>(whole, settings);
    Formula general =
        formula_of(expr::with_parts_replaced(term, [&](const Expression& part) -> std::optional<Expression> {
          const std::vector<expr::Input> inputs = part.inputs();
          if (inputs.empty() || !std::ranges::all_of(inputs, [](const expr::Input& input) {
                return input.source == Source::kColumn && (input.name == "run" || input.name == "time");
              }))
            return std::nullopt;
          const expr::Input setting{.source = Source::kNear, .name = std::to_string(settings.size())};
          settings.push_back(formula_of(part));
          return Expression(std::make_shared<expr::Node>(expr::Node{.op = Op::kInput, .input = setting}));
        }));
    for (auto [input, other] : std::views::zip(general.estimator.inputs(), general.others))
      if (input.source == Source::kNear) other = std::stoul(input.name);
    return std::make_shared<Limits>(std::move(general), std::move(settings));
  }

  // Adds `cut`, or its negation, to `filter`. What reads only one input stays whole, since it becomes one
  // table.
  void add_to(Filter& filter, const Expression& cut, bool negated) const {
    const expr::Node& node = cut.root();
    if (cut.inputs().empty()) {
      if (expr::can_pass(cut) != negated && expr::can_fail(cut) == negated) return;
      if (expr::can_pass(cut) == negated && expr::can_fail(cut) != negated)
        return filter.choices.push_back({});
    }
    if (node.op == Op::kNot) return add_to(filter, Expression(node.operands[0]), !negated);
    if (node.op == Op::kInput && node.input.source == Source::kClass)
      return filter.classes.push_back({index_of(exact_.classes, node.input.name), negated});
    Formula whole = formula_of(negated ? cut.negated() : cut);
    if ((node.op != Op::kAnd && node.op != Op::kOr) ||
        (whole.columns.size() == 1 && whole.estimator.inputs()[0].source != Source::kClass)) {
      whole.limits = limits_of(whole, negated ? cut.negated() : cut);
      return filter.terms.push_back(std::move(whole));
    }
    const bool needs_all = (node.op == Op::kAnd) != negated;
    std::vector<Filter> choice;
    for (const expr::NodePtr& operand : node.operands)
      add_to(needs_all ? filter : choice.emplace_back(), Expression(operand), negated);
    std::erase_if(choice, [](const Filter& option) {
      return std::ranges::any_of(option.choices, &std::vector<Filter>::empty);
    });
    if (choice.size() == 1) {
      filter.classes.append_range(choice[0].classes);
      filter.terms.append_range(choice[0].terms);
      filter.choices.append_range(choice[0].choices);
    } else if (!needs_all) {
      filter.choices.push_back(std::move(choice));
    }
  }

  size_t add_filter(const Expression& cut) {
    add_to(plan_.filters.emplace_back(), cut, false);
    return plan_.filters.size() - 1;
  }

  Match match_of(const Expression& where, const std::optional<Condition::Sphere>& sphere, Subject visitor) {
    Match match{.visitor = visitor, .tube = tube_of(where, visitor, exact_.schema())};
    if (sphere) match.sphere = {sphere->centre, sphere->radius, sphere->radius};
    std::vector<Expression> rest;
    for (const Expression& part : (sphere ? sphere->rest_cut : where).conjuncts()) {
      if (const auto same = same_in(part, visitor, exact_.schema()); same && !match.same)
        match.same = same;
      else if (sphere && holds_within(part, sphere->radius * kNearlyAll, {visitor, sphere->centre}))
        match.sphere->sure_radius = sphere->radius * kNearlyAll;
      else
        rest.push_back(part);
    }
    if (!rest.empty()) match.rest = formula_of(Expression::all_of(rest));
    return match;
  }

  Look look_of(const corrow::Look& look) {
    return {look.role, look.from, look.to,
            match_of(look.where, look.condition.sphere, look.condition.visitor), look.at_least};
  }

  // The looks around the prompt and around the delayed event ask the same, and leave no gap.
  bool are_one_window(const corrow::Look& first, const corrow::Look& second) const {
    return !first.where.uses(Subject::kPrompt) && !second.where.uses(Subject::kDelayed) &&
           first.to.offset - second.from.offset >= exact_.search().window->high;
  }

  // Neither a shift nor the other member bears on it, since that lies outside its window.
  bool is_of_one_member(const corrow::Look& look, Subject place) const {
    const Subject own = look.from.anchor,
                  other = own == Subject::kPrompt ? Subject::kDelayed : Subject::kPrompt;
    const Nanos toward = own == Subject::kPrompt ? look.to.offset : -look.from.offset;
    return exact_.search().window && look.to.anchor == own && !look.where.uses(other) &&
           (!exact_.search().shifts || own == place) && toward < exact_.span().low;
  }

  void add_veto(size_t index) {
    const VetoPlan& exact = exact_.vetoes[index];
    Veto& veto = plan_.vetoes.emplace_back();
    veto.place = exact.place;
    for (const corrow::Look& look : exact.looks)
      veto.looks.emplace_back(look_of(look)).is_of_one_member = is_of_one_member(look, exact.place);
    if (exact.looks.size() == 2 && are_one_window(exact.looks[0], exact.looks[1])) {
      veto.looks[0].to = veto.looks[1].to;
      veto.looks[0].is_of_one_member = false;
      veto.looks.pop_back();
    }
    if (exact_.request.stands_for_several) {
      const LookSpec& sure = exact_.search().sure_vetoes[index];
      const size_t filter = add_filter(sure.events);
      veto.sure_looks.emplace();
      for (const LookSpec& side : sides_of(sure))
        veto.sure_looks->push_back(
            {filter, side.from, side.to,
             match_of(side.where, exact_.sphere_of(side.where, Subject::kEvent), Subject::kEvent)});
    }
    for (const corrow::Look& look : exact.surely) {
      add_dead_time(look, look.from.anchor);
      add_member_look(look);
    }
  }

  // The other member never counts. So the window ends before it, if that costs little, or else takes two
  // events.
  void add_member_look(const corrow::Look& exact) {
    Look& look = plan_.member_looks[exact.from.anchor == Subject::kDelayed].emplace_back(look_of(exact));
    const auto [low, high] = exact.partner.value();
    if (high < look.from.offset || low > look.to.offset) return;
    if (low > look.from.offset && look.to.offset - low < (low - look.from.offset) / 4)
      look.to.offset = low - 1;
    else
      look.at_least = 2;
  }

  // `look` is measured from `member` alone, and a match drops all its pairs. An earlier event is no prompt of
  // them, and no delayed event unless it lies in the window.
  void add_dead_time(const corrow::Look& look, Subject member) {
    if (!look.where.passes_everything() || look.at_least > 1) return;
    const Offsets before{-look.to.offset, -look.from.offset}, span = exact_.span();
    auto add = [&](size_t index, Nanos low, Nanos high) {
      if (std::max<Nanos>(low, 1) <= high)
        plan_.dead_times[index].push_back({look.role, {std::max<Nanos>(low, 1), high}});
    };
    if (member == Subject::kPrompt) return add(0, before.low, before.high);
    add(0, shifted(before.low, -span.low), shifted(before.high, -span.high));
    add(1, before.low, std::min(before.high, span.low - 1));
  }

  void add_dead_classes(size_t role) {
    for (const auto& [index, negated] : plan_.filters[role].classes) {
      const Filter& events = plan_.filters[plan_.classes[index].events];
      if (negated && events.classes.empty() && events.terms.empty() && events.choices.empty())
        add_dead_time(exact_.classes[index].look,
                      role == corrow::Plan::kPromptRole ? Subject::kPrompt : Subject::kDelayed);
    }
  }

  void add_nears(const Expression& where) {
    plan_.near_where = formula_of(where);
    const SearchSpec& search = exact_.search();
    for (const auto& [spec, exact] : std::views::zip(search.near, exact_.near)) {
      const expr::Input count{.source = Source::kNear, .name = spec.look.name + "_count"};
      Near near{.pick = spec.pick, .first_column = index_of(exact_.near_schema, count.name)};
      auto is_read = [&](const std::string& name) {
        return std::ranges::contains(where.inputs(), expr::Input{.source = Source::kNear, .name = name});
      };
      const bool picks = std::ranges::any_of(spec.outputs, is_read, &NamedValue::name);
      if (search.shifts || (!picks && !is_read(count.name))) continue;
      for (const corrow::Look& look : exact.looks) near.looks.push_back(look_of(look));
      if (picks && near.looks.size() == 1 &&
          (spec.pick == NearSpec::Pick::kFirst || spec.pick == NearSpec::Pick::kLast))
        for (const NamedValue& output : spec.outputs) near.outputs.push_back(formula_of(output.value));
      plan_.near.push_back(std::move(near));
      if (expr::can_pass(where, {{count, expr::ValueSet::between(1, expr::kInfinity)}})) continue;
      for (const corrow::Look& look : exact.looks) {
        // A window from the prompt to the delayed event holds at least that of the prompt alone.
        if (look.from.anchor == look.to.anchor || look.from.anchor == Subject::kPrompt)
          add_dead_time(look, look.from.anchor);
      }
    }
  }

  const corrow::Plan& exact_;
  Plan& plan_;
};

}  // namespace

Plan::Plan(const corrow::Plan& exact) { Planner(exact, *this).run(); }

}  // namespace corrow::coarse
