// A probe's runs, and the outcome of each test of its times, change at only a few moments. So the cuts are
// tried once for each stretch between those.
#include "search/live_time/probe_times.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "search/live_time/run_cuts.h"
#include "search/live_time/run_starts.h"
#include "search/live_time/time_changes.h"
#include "search/live_time/vetoes.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Node;
using expr::Op;
using expr::Subject;

const Schema kWhen{{"time", Type::kInt64}, {"run", Type::kUInt32}};

bool reads(const Expression& test, std::string_view column) {
  return std::ranges::contains(test.inputs(), column, &Input::name);
}

class Stretches {
 public:
  Stretches(const Plan& plan, const Expression& cut, Nanos dt)
      : dt_(dt), cut_(cut.relaxed(std::bind_front(&Stretches::keep, this))) {
    if (!reads(cut_, "run")) return;
    runs_ = RunStarts(*plan.timeline);
    for (const Nanos start : runs_.all() | std::views::keys)
      starts_.insert(starts_.end(), {start, shifted(start, -dt_)});
  }

  TimeSet passing() && {
    if (cut_.inputs().empty()) return {kAllTime};
    std::ranges::sort(starts_);
    const std::vector<uint8_t> passed = outcomes({cut_, expr::Layout::of(kWhen)}, starts_);
    starts_.push_back(kAllTime.end);
    std::vector<Interval> times;
    for (size_t i = 0; i < passed.size(); ++i)
      if (passed[i]) times.push_back({starts_[i], starts_[i + 1]});
    return united(std::move(times));
  }

 private:
  // Whether the test is about when the pair lies, and nothing else. Notes where its outcome changes.
  bool keep(const Expression& test) {
    const std::vector<Input> inputs = test.inputs();
    if (inputs.empty()) return true;
    if (!std::ranges::all_of(inputs, [](const Input& input) {
          return input.source == expr::Source::kColumn &&
                 (input.name == "event" || std::ranges::contains(kWhen, input.name, &Field::name));
        }))
      return false;
    auto of_both = [&](const char* column) {
      auto of = [&](Subject member) {
        return std::ranges::any_of(
            inputs, [&](const Input& input) { return input.name == column && input.subject == member; });
      };
      return of(Subject::kPrompt) && of(Subject::kDelayed);
    };
    if (of_both("time") || of_both("event")) return false;  // It is about how far apart they are.
    if (reads(test, "event"))
      test.root().span.refuse(
          "live time: event numbers cover no known time. Select with `runs` or `times`, or if this only "
          "thins "
          "the events, leave it out here and count it as an efficiency.");
    if (!add_edges(test.root())) add_changes(test.root());
    return true;
  }

  // Notes the edges of its tables by time. False if it reads the time in any other way.
  bool add_edges(const Node& node) {
    auto is_time = [](const Node& each) { return each.op == Op::kInput && each.input.name == "time"; };
    for (size_t index = 0; index < node.operands.size(); ++index) {
      const Node& operand = *node.operands[index];
      if (node.op != Op::kLookup || index < node.table->keys.size() || !is_time(operand)) {
        if (!add_edges(operand)) return false;
        continue;
      }
      const expr::Edges& edges = node.table->axes[index - node.table->keys.size()];
      for (size_t edge = 0; edge <= edges.bins(); ++edge) {
        const Nanos time = time_of_edge(edges, edge);
        starts_.insert(starts_.end(), {time, shifted(time, -dt_)});
      }
    }
    return !is_time(node);
  }

  void add_changes(const Node& test) {
    expr::NodePtr value = test.operands.front(), limit = test.operands.back();
    if (value->op == Op::kNumber) std::swap(value, limit);
    if (value->op == Op::kAbs) value = value->operands[0];
    if (limit->op != Op::kNumber || !is_monotonic(*value))
      test.span.refuse(
          "live time: this is no plain limit on `time`. List the stretches that it selects in the search's "
          "`times`.");
    // With `abs`, the value's negative meets the limit too. A needless change does no harm.
    const expr::NodePtr negative = std::make_shared<Node>(Node{.op = Op::kNegate, .operands = {value}});
    for (const expr::NodePtr& side : {value, negative})
      for (Op op : {Op::kLess, Op::kLessEqual})
        starts_.push_back(
            change_of(Expression(std::make_shared<Node>(Node{.op = op, .operands = {side, limit}}))));
  }

  // The first time with another outcome than the earliest, for a test whose outcome changes at most once.
  Nanos change_of(const Expression& test) const {
    const expr::Program program(test, expr::Layout::of(kWhen));
    Nanos before = kAllTime.start, after = kAllTime.end;
    const uint8_t at_first = outcomes(program, {&before, 1})[0];
    while (before + 1 < after) {
      const Nanos middle = std::midpoint(before, after);
      (outcomes(program, {&middle, 1})[0] == at_first ? before : after) = middle;
    }
    return after;
  }

  // For a probe whose prompt is at each of `prompts`.
  std::vector<uint8_t> outcomes(const expr::Program& program, std::span<const Nanos> prompts) const {
    std::array<std::vector<Nanos>, 2> times;
    std::array<std::vector<uint32_t>, 2> runs;
    std::vector<expr::Values> inputs;
    for (const Input& input : program.inputs()) {
      const bool delayed = input.subject == Subject::kDelayed;
      auto own =
          prompts | std::views::transform([&](Nanos time) { return shifted(time, delayed ? dt_ : 0); });
      if (input.name == "time") {
        times[delayed].assign_range(own);
        inputs.push_back({times[delayed].data()});
      } else {
        runs[delayed].assign_range(own |
                                   std::views::transform([&](Nanos time) { return runs_.run_at(time); }));
        inputs.push_back({runs[delayed].data()});
      }
    }
    std::vector<uint8_t> passed(prompts.size());
    program.test(inputs, passed);
    return passed;
  }

  const Nanos dt_;
  std::vector<Nanos> starts_{kAllTime.start};  // Of the stretches.
  RunStarts runs_;
  const Expression cut_;  // Last, since making it fills `starts_`.
};

TimeSet times_passing(const Plan& plan, const Expression& written, Nanos dt) {
  const Expression cut = with_fixed_columns(written, plan.search());
  TimeSet delayed = runs_shut_out(plan, cut, Subject::kDelayed);
  for (Interval& each : delayed) each = {shifted(each.start, -dt), shifted(each.end, -dt)};
  return times_without(
      times_without(Stretches(plan, cut, dt).passing(), runs_shut_out(plan, cut, Subject::kPrompt)), delayed);
}

}  // namespace

TimeSet probe_times(const Plan& plan, Subject place, Nanos dt) {
  const SearchSpec& search = plan.search();
  if (!search.shifts)
    return place == Subject::kPrompt ? times_passing(plan, search.pair_cut(), dt) : TimeSet{kAllTime};
  if (place == Subject::kDelayed)
    return times_passing(plan, search.delayed.with_subject(Subject::kEvent, place), dt);
  if (std::ranges::contains(search.where.inputs(), Input::column("run", Subject::kDelayed)))
    fail(Fault::kInput,
         "live time: with `shifts`, `where` can't use `delayed.run`. Put the cut on `run` in `delayed`.");
  return times_passing(
      plan, Expression::all_of({search.prompt.with_subject(Subject::kEvent, place), search.where}), dt);
}

}  // namespace corrow
