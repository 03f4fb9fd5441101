#include "live_time/gates.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>

#include "live_time/probes.h"
#include "live_time/times_where.h"
#include "search/spec/implied_vetoes.h"

namespace corrow {
namespace {

using expr::Expression, expr::Input, expr::Node, expr::Op, expr::Subject;

// Where `dt` is tried between its ends. A pulser's period may divide the window, but not these shares of it
// too.
constexpr std::array kInnerDts = {2 - std::numbers::phi, std::numbers::sqrt2 / 2};
constexpr size_t kMostDts = 2 + kInnerDts.size();

// NaN if it is not linear in the column.
double slope_of(const Node& node, std::string_view column) {
  if (node.operands.empty()) return node.op == Op::kInput && node.input.name == column ? 1 : 0;
  const Node &left = *node.operands.front(), &right = *node.operands.back();
  using enum Op;
  if (node.op == kBracketed) return slope_of(left, column);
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
  TimeSet times;
  for (const Timeline::Run& run : plan.timeline->runs)
    if (const TimeSet own = common_times(run.recorded, plan.scope.times_in(run)); !own.empty())
      extend(times, {own.front().start, shifted(own.back().end, plan.span().high)});
  return times;
}

TimeSet times_passing(const Plan& plan, const Expression& cut, Nanos dt) {
  TimeSet times{kAllTime};
  for (const Clause& clause : clauses_of(cut, plan.search().efficiency)) {
    if (std::ranges::none_of(clause.cut.inputs(), is_run_or_time)) continue;
    const Expression gate = clause.cut.relaxed([&](const Expression& test) { return is_gate(test, clause); });
    if (!gate.inputs().empty() && expr::can_fail(gate)) {
      if (auto open = times_where(gate, *plan.timeline, common_times(times, times_in_reach(plan)), dt))
        times = *std::move(open);
      else if (!clause.is_named)
        clause.written.refuse(std::format(
            "live time: this cut on `time` changes too often, or in too tangled a way, to follow. List the "
            "stretches that it selects in the search's `times`. Or if it is to cost no live time, give {}.",
            efficiency_option("time")));
    }
    if (clause.is_named && std::ranges::all_of(clause.cut.inputs(), is_run_or_time)) continue;
    times = times_without(times, runs_shut_out(*plan.timeline, clause.cut, Subject::kPrompt));
    times = times_without(times, moved(runs_shut_out(*plan.timeline, clause.cut, Subject::kDelayed), -dt));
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

TimeSet probe_times(const Plan& plan, Subject place, Nanos dt, const Fixed& fixed) {
  return times_passing(plan, with_values(with_fixed_columns(cut_in(plan, place), plan.search()), fixed), dt);
}

std::vector<Nanos> dts_tried(const Plan& plan) {
  const auto [least, greatest] = plan.request.probes.dt;
  if (least == greatest) return {least};
  std::vector dts{least, greatest};
  const bool vetoes_follow_dt = std::ranges::any_of(
      plan.vetoes, [](const VetoPlan& veto) { return !std::ranges::all_of(veto.looks, ignores_dt); });
  if (vetoes_follow_dt || gates_follow_dt(plan))
    for (const double share : kInnerDts)
      dts.push_back(least + static_cast<Nanos>(share * static_cast<double>(greatest - least)));
  return dts;
}

bool gates_follow_dt(const Plan& plan) {
  return std::ranges::any_of(tests_in(plan.search().pair_cut()), [](const Expression& test) {
    return std::ranges::any_of(test.inputs(), [&](const Input& input) {
      return input.subject == Subject::kDelayed && is_run_or_time(input) &&
             (input.name == "run" || moves_with(test.root(), "time"));
    });
  });
}

TimeSet times_of_any_probe(const Plan& plan) {
  TimeSet times;
  for (const Nanos dt : dts_tried(plan) | std::views::take(gates_follow_dt(plan) ? kMostDts : 1))
    times.append_range(probe_times(plan, Subject::kPrompt, dt));
  return united(std::move(times));
}

TimeSet moved(TimeSet times, Nanos by) {
  for (Interval& each : times) each = {shifted(each.start, by), shifted(each.end, by)};
  return times;
}

}  // namespace corrow
