#include "live_time/gates.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "expr/estimate.h"
#include "live_time/times_where.h"
#include "search/spec/implied_vetoes.h"
#include "search/spec/table_values.h"

namespace corrow {
namespace {

using expr::Expression, expr::Input, expr::Node, expr::Op, expr::Subject;

// NaN if it is not linear in the column.
double slope_of(const Node& node, std::string_view column) {
  if (node.operands.empty()) return node.op == Op::kInput && node.input.name == column ? 1 : 0;
  const Node &left = *node.operands.front(), &right = *node.operands.back();
  using enum Op;
  if (node.op == kAdd) return slope_of(left, column) + slope_of(right, column);
  if (std::ranges::contains(std::array{kSubtract, kLess, kLessEqual, kEqual, kNotEqual, kLessOrGreater},
                            node.op))
    return slope_of(left, column) - slope_of(right, column);
  if (right.op == kNumber && node.op == kMultiply) return slope_of(left, column) * right.number.real;
  if (right.op == kNumber && node.op == kDivide && right.number.real != 0)
    return slope_of(left, column) / right.number.real;
  return std::ranges::any_of(node.operands,
                             [&](const expr::NodePtr& each) { return moves_with(*each, column); })
             ? NAN
             : 0;
}

// When a cut is open for a range of `dt`. Its edges stay or move with `dt`, and some show only at one end.
std::optional<TimeSet> over_range(const Expression& cut, Offsets dt,
                                  const std::function<std::optional<TimeSet>(Nanos dt)>& open_at) {
  const auto [least, greatest] = std::minmax(dt.low, dt.high);
  auto first = open_at(least);
  if (!first || least == greatest || std::ranges::none_of(cut.inputs(), [](const Input& input) {
        return is_run_or_time(input) && input.subject == Subject::kDelayed;
      }))
    return first;
  const auto last = open_at(greatest);
  if (!last) return std::nullopt;
  TimeSet open = prompts_for(*first, {dt.low - least, dt.high - least});
  if (dt.low < dt.high) return common_times(open, *last);
  open.append_range(*last);
  return united(std::move(open));
}

// Each score may be any number, but is NaN where its table is.
Expression with_any_scores(const Expression& limit) {
  size_t scores = 0;
  return with_parts_replaced(limit, [&](const Expression& part) -> std::optional<Expression> {
    if (part.root().op == Op::kIsNan) return part;
    if (part.root().op != Op::kLookup) return std::nullopt;
    return Expression::of(Op::kAdd,
                          {expression_of(Input::column(std::format("#score {}", scores++))),
                           Expression::of(Op::kMultiply, {part, Expression::of(expr::Number::of(0.0))})});
  });
}

// A clause that is a gate is followed exactly. All others are judged together, by value.
TimeSet times_passing(const Plan& plan, std::span<const Clause> clauses, Offsets dt, const Fixed& fixed) {
  const SearchSpec& search = plan.search();
  TimeSet times{kAllTime};
  std::vector<Expression> others;
  for (const Clause& clause : clauses) {
    Expression cut =
        clause.is_named && may_limit_scores(clause.cut, search) ? with_any_scores(clause.cut) : clause.cut;
    if (expr::has_lookup(cut.root()) || has_settings(cut))
      cut = with_values(with_fixed_columns(cut, search), fixed);
    if (has_settings(cut) &&
        std::ranges::all_of(tests_in(cut), [](const Expression& test) { return is_gate(test); })) {
      const TimeSet among =
          dt.low == dt.high ? common_times(times, times_in_reach(plan)) : times_in_reach(plan);
      if (const auto open =
              over_range(cut, dt, [&](Nanos one) { return times_where(cut, *plan.timeline, among, one); })) {
        times = common_times(times, *open);
        continue;
      }
      if (!clause.is_named)
        clause.written.refuse(std::format(
            "live time: this cut on `time` changes too often, or in too tangled a way, to follow. List the "
            "stretches that it selects in the search's `times`. Or if it is to cost no live time, give {}.",
            efficiency_with(search.efficiency, {"time"})));
    }
    others.push_back(cut);
  }
  if (std::ranges::none_of(others, has_settings)) return times;
  const Expression rest = Expression::all_of(others);
  const TimeSet reach = times_in_reach(plan);
  auto open_at = [&](Nanos one) {
    return times_without({&kAllTime, 1}, times_without(reach, times_open(plan, rest, reach, one)));
  };
  return common_times(times, over_range(rest, dt, open_at).value());
}

}  // namespace

bool moves_with(const Node& node, std::string_view column) { return slope_of(node, column) != 0; }

bool has_table_by_time(const Expression& part) {
  return std::ranges::any_of(lookups_in(part),
                             [](const Expression& each) { return moves_with(each.root(), "time"); });
}

bool has_settings(const Expression& part) {
  return std::ranges::contains(part.inputs(), "run", &Input::name) || moves_with(part.root(), "time") ||
         std::ranges::any_of(lookups_in(part), [](const Expression& each) { return each.inputs().empty(); });
}

bool is_gate(const Expression& part, std::span<const Input> fixed) {
  const std::vector<Input> inputs = part.inputs();
  if (!std::ranges::all_of(inputs, [&](const Input& input) {
        return is_run_or_time(input) || std::ranges::contains(fixed, input);
      }))
    return false;
  // `dt` is measured, and so is what compares it with a table.
  const auto times = std::ranges::count(inputs, "time", &Input::name);
  return times == 0 || (moves_with(part.root(), "time") && (times == 1 || !has_table_by_time(part)));
}

bool may_limit_scores(const Expression& clause, const SearchSpec& search) {
  auto is_of_clock = [](const Expression& cut) { return std::ranges::all_of(cut.inputs(), is_run_or_time); };
  if (!is_of_clock(clause) || !has_table_by_time(clause)) return false;
  std::set<const expr::Lookup*> calibrating;
  for (const Expression& test : tests_in(search.pair_cut()))
    for (const Expression& lookup : lookups_in(test))
      if (!is_of_clock(test)) calibrating.insert(lookup.root().table.get());
  return std::ranges::none_of(lookups_in(clause), [&](const Expression& each) {
    return calibrating.contains(each.root().table.get());
  });
}

TimeSet times_in_reach(const Plan& plan) {
  const Nanos reach = plan.span().high - std::min<Nanos>(plan.span().low, 0);
  TimeSet times;
  for (const Timeline::Run& run : plan.timeline->runs)
    if (const TimeSet own = common_times(run.recorded, plan.scope.times_in(run)); !own.empty())
      extend(times, {own.front().start, shifted(own.back().end, reach)});
  return times;
}

TimeSet times_open(const Plan& plan, const Expression& cut, const TimeSet& times, Nanos dt) {
  // Each costs a pass over the cut. Knowing less can only lead to a refusal.
  constexpr size_t kMostKnown = 128;
  const Expression always =
      Expression::all_of({cut.relaxed(std::not_fn(has_settings)), plan.search().window_cut()});
  const expr::Estimator whole(cut);
  expr::Assumptions known;
  for (const Input& input : whole.inputs() | std::views::take(kMostKnown)) {
    known[input] = expr::implied(always, input);
    if (input.name == "energy" && plan.request.probes.no_negative_energy)
      known[input] = intersect(known[input], expr::ValueSet::between(0, expr::kInfinity, true));
  }
  return times_possible(cut, known, *plan.timeline, times, dt);
}

Expression with_values(Expression cut, const Fixed& fixed) {
  for (const auto& [input, value] : fixed) cut = cut.with_value(input, value);
  return cut;
}

TimeSet probe_times(const Plan& plan, Subject place, Offsets dt, const Fixed& fixed) {
  const SearchSpec& search = plan.search();
  if (!search.shifts)
    return place == Subject::kPrompt
               ? times_passing(plan, clauses_of(search.pair_cut(), search.named), dt, fixed)
               : TimeSet{kAllTime};
  const Expression own = place == Subject::kPrompt ? search.prompt : search.delayed;
  std::vector clauses = clauses_of(own.with_subject(Subject::kEvent, place), search.named);
  // In the prompt's place, a probe would have the prompt's run for both members.
  std::vector<Clause> of_delayed;
  for (const Clause& clause : clauses_of(search.where, search.named)) {
    const bool reads_its_run =
        std::ranges::contains(clause.cut.inputs(), Input::column("run", Subject::kDelayed));
    if (reads_its_run || !has_settings(clause.cut)) of_delayed.push_back(clause);
    if (!reads_its_run && place == Subject::kPrompt) clauses.push_back(clause);
  }
  if (times_passing(plan, of_delayed, dt, fixed) != TimeSet{kAllTime})
    fail(Fault::kInput,
         "live time: with `shifts`, `where` can't use `delayed.run`. Put the cut on `run` in `delayed`.");
  return times_passing(plan, clauses, dt, fixed);
}

TimeSet gated_times(const Plan& plan, const Fixed& fixed) {
  return probe_times(plan, Subject::kPrompt, reversed(plan.request.probes.dt), fixed);
}

TimeSet prompts_for(TimeSet times, Offsets dt) {
  for (Interval& each : times) each = {shifted(each.start, -dt.low), shifted(each.end, -dt.high)};
  return united(std::move(times));
}

}  // namespace corrow
