#include "live_time/gates.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "live_time/times_where.h"
#include "search/spec/implied_vetoes.h"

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

bool has_table_by_time(const Node& node) {
  if (node.op == Op::kLookup) return moves_with(node, "time");
  return std::ranges::any_of(node.operands,
                             [](const expr::NodePtr& each) { return has_table_by_time(*each); });
}

// The recorded time of the runs in which that member of no pair could pass `cut`, whatever its columns.
TimeSet runs_shut_out(const Timeline& timeline, const Expression& cut, Subject member) {
  const std::vector own{Input::column("run", member)};
  if (!std::ranges::contains(cut.inputs(), own.front())) return {};
  const std::vector numbers(std::from_range, timeline.runs | std::views::transform(&Timeline::Run::number));
  std::map<Input, std::vector<double>> stand_ins;  // For each part that the run decides.
  const Expression rest = with_parts_replaced(cut, [&](const Expression& part) -> std::optional<Expression> {
    if (part.inputs() != own) return std::nullopt;
    const Input stand_in = Input::column(std::format("#{}", stand_ins.size()));
    stand_ins[stand_in] = values_by_run(part, numbers);
    return expression_of(stand_in);
  });
  TimeSet times;
  expr::Assumptions assumed;
  for (size_t run = 0; run < numbers.size(); ++run) {
    for (const auto& [input, values] : stand_ins)
      assumed[input] = std::isnan(values[run]) ? expr::ValueSet{.nan = true}
                                               : expr::ValueSet::between(values[run], values[run]);
    if (!expr::can_pass(rest, assumed))
      for (const Interval& each : timeline.runs[run].recorded) extend(times, each);
  }
  return times;
}

// Where a probe in scope may lie, in either place.
TimeSet times_in_reach(const Plan& plan) {
  const Nanos reach = plan.span().high - std::min<Nanos>(plan.span().low, 0);
  TimeSet times;
  for (const Timeline::Run& run : plan.timeline->runs)
    if (const TimeSet own = common_times(run.recorded, plan.scope.times_in(run)); !own.empty())
      extend(times, {own.front().start, shifted(own.back().end, reach)});
  return times;
}

// Those of `times` at which the gate is open. Its edges stay or move with `dt`, and some show only at one
// end.
std::optional<TimeSet> times_open(const Plan& plan, const Expression& gate, const TimeSet& times,
                                  Offsets dt) {
  const auto [least, greatest] = std::minmax(dt.low, dt.high);
  const TimeSet reach = times_in_reach(plan);
  if (least == greatest || !gate.uses(Subject::kDelayed))
    return times_where(gate, *plan.timeline, common_times(times, reach), least);
  const auto first = times_where(gate, *plan.timeline, reach, least),
             last = times_where(gate, *plan.timeline, reach, greatest);
  if (!first || !last) return std::nullopt;
  TimeSet open = prompts_for(*first, {dt.low - least, dt.high - least});
  if (dt.low < dt.high) return common_times(times, common_times(open, *last));
  open.append_range(*last);
  return common_times(times, united(std::move(open)));
}

TimeSet times_passing(const Plan& plan, const Expression& cut, Offsets dt) {
  TimeSet times{kAllTime};
  for (const Clause& clause : clauses_of(cut, plan.search().efficiency)) {
    if (std::ranges::none_of(clause.cut.inputs(), is_run_or_time)) continue;
    const Expression gate = clause.cut.relaxed([&](const Expression& test) { return is_gate(test, clause); });
    if (!gate.inputs().empty() && expr::can_fail(gate)) {
      if (auto open = times_open(plan, gate, times, dt))
        times = *std::move(open);
      else if (!clause.is_named)
        clause.written.refuse(std::format(
            "live time: this cut on `time` changes too often, or in too tangled a way, to follow. List the "
            "stretches that it selects in the search's `times`. Or if it is to cost no live time, give {}.",
            efficiency_with(plan.search().efficiency, {"time"})));
    }
    if (clause.is_named && std::ranges::all_of(clause.cut.inputs(), is_run_or_time)) continue;
    times = times_without(times, runs_shut_out(*plan.timeline, clause.cut, Subject::kPrompt));
    times = times_without(
        times, prompts_for(runs_shut_out(*plan.timeline, clause.cut, Subject::kDelayed), reversed(dt)));
  }
  return times;
}

Expression cut_in(const Plan& plan, Subject place) {
  const SearchSpec& search = plan.search();
  if (!search.shifts) return place == Subject::kPrompt ? search.pair_cut() : Expression();
  if (place == Subject::kDelayed) return search.delayed.with_subject(Subject::kEvent, place);
  for (const Clause& clause : clauses_of(search.where, search.efficiency))
    if (std::ranges::contains(clause.cut.inputs(), Input::column("run", Subject::kDelayed)) &&
        (std::ranges::any_of(tests_in(clause.cut),
                             [&](const Expression& test) { return is_gate(test, clause); }) ||
         !runs_shut_out(*plan.timeline, clause.cut, Subject::kDelayed).empty()))
      fail(Fault::kInput,
           "live time: with `shifts`, `where` can't use `delayed.run`. Put the cut on `run` in `delayed`.");
  return Expression::all_of({search.prompt.with_subject(Subject::kEvent, place), search.where});
}

}  // namespace

bool moves_with(const Node& node, std::string_view column) { return slope_of(node, column) != 0; }

bool is_gate(const Expression& test, const Clause& clause, std::span<const Input> fixed) {
  const Node& node = test.root();
  const std::vector<Input> inputs = test.inputs();
  if (!std::ranges::all_of(inputs, [&](const Input& input) {
        return is_run_or_time(input) || std::ranges::contains(fixed, input);
      }))
    return false;
  if (std::ranges::contains(inputs, "time", &Input::name) && !moves_with(node, "time")) return false;
  return node.op == Op::kIsNan || !(clause.is_named ? expr::has_lookup(node) : has_table_by_time(node));
}

Expression with_values(Expression cut, const Fixed& fixed) {
  for (const auto& [input, value] : fixed) cut = cut.with_value(input, value);
  return cut;
}

TimeSet probe_times(const Plan& plan, Subject place, Offsets dt, const Fixed& fixed) {
  return times_passing(plan, with_values(with_fixed_columns(cut_in(plan, place), plan.search()), fixed), dt);
}

TimeSet gated_times(const Plan& plan, const Fixed& fixed) {
  const Nanos least = plan.request.probes.dt.low;
  return probe_times(plan, Subject::kPrompt, {least, least}, fixed);
}

TimeSet prompts_for(TimeSet times, Offsets dt) {
  for (Interval& each : times) each = {shifted(each.start, -dt.low), shifted(each.end, -dt.high)};
  return united(std::move(times));
}

}  // namespace corrow
