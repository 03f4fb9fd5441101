#include "search/live_time/run_cuts.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "search/live_time/cut_parts.h"
#include "search/live_time/table_cuts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Node;
using expr::Op;
using expr::Subject;
using expr::ValueSet;

const Schema kRun{{"run", Type::kUInt32}};

Input stand_in(size_t number) { return Input::column(std::format("#{}", number)); }

ValueSet exactly(double value) {
  return std::isnan(value) ? ValueSet{.nan = true} : ValueSet::between(value, value);
}

// A cut with a stand-in for each part that one member's run decides, and their values in some runs.
class ByRun {
 public:
  ByRun(const Expression& cut, Subject member, std::span<const uint32_t> runs)
      : values_(runs.size()),
        rest_(with_parts_replaced(cut, [&](const Expression& part) -> std::optional<Expression> {
          if (part.inputs() != std::vector{Input::column("run", member)}) return std::nullopt;
          std::vector<double> values(runs.size());
          expr::Program(part, expr::Layout::of(kRun)).evaluate(std::array{expr::Values{runs.data()}}, values);
          for (auto [bits, value] : std::views::zip(values_, values))
            bits.push_back(std::bit_cast<uint64_t>(value));
          return expression_of(stand_in(parts_++));
        })) {}

  bool differs() const { return std::ranges::adjacent_find(values_, std::not_equal_to()) != values_.end(); }
  const Expression& rest() const { return rest_; }

  bool can_pass(size_t run) {
    const auto [known, is_new] = verdicts_.try_emplace(values_[run]);
    if (!is_new) return known->second;
    expr::Assumptions assumed;
    for (size_t part = 0; part < parts_; ++part)
      assumed[stand_in(part)] = exactly(std::bit_cast<double>(values_[run][part]));
    return known->second = expr::can_pass(rest_, assumed);
  }

 private:
  size_t parts_ = 0;
  std::vector<std::vector<uint64_t>> values_;  // For each run, the bits of each part's.
  std::map<std::vector<uint64_t>, bool> verdicts_;
  Expression rest_;  // Last, since making it fills the others.
};

bool has_op(const Node& node, Op op) {
  return node.op == op ||
         std::ranges::any_of(node.operands, [&](const expr::NodePtr& each) { return has_op(*each, op); });
}

// Whether the test may choose a part of the detector. A flag is rather about a kind of event, and an integer
// held against a limit that moves is rather a count of hits.
bool may_choose_a_part(const Expression& test, const Schema& schema) {
  const Node& node = test.root();
  const bool equates = node.op == Op::kEqual || node.op == Op::kNotEqual;
  std::vector<Input> inputs = test.inputs();
  const bool moves = std::erase_if(inputs, is_run_or_time) > 0;
  if (inputs.empty() || !std::ranges::all_of(inputs, is_users_column)) return false;
  if (moves) return equates || node.op == Op::kIsNan;
  if (has_op(node, Op::kBitAnd) || (node.implicit && !equates)) return false;
  return std::ranges::all_of(inputs, [&](const Input& input) {
    const auto field = std::ranges::find(schema, input.name, &Field::name);
    return field != schema.end() && field->type != Type::kBool && (equates || !is_float(field->type));
  });
}

// As where a limit of 9999 shuts a module out.
bool has_a_vast_value(std::span<const double> values) {
  constexpr double kVast = 100;  // Times the median.
  std::vector<double> sizes;
  for (double value : values)
    if (value != 0) sizes.push_back(std::abs(value));
  if (sizes.empty()) return false;
  const auto median = sizes.begin() + (std::ssize(sizes) - 1) / 2;
  std::ranges::nth_element(sizes, median);
  return std::ranges::max(sizes) > kVast * *median;
}

// Whether some cell of a table by time, or by run and a column of the user's, decides the test by itself.
// The times at which a table by time alone shuts the test are left out of the live time, and so are no
// switch.
bool has_a_switch(const Expression& test, std::span<const ShuttingTable> shutting) {
  if (std::ranges::all_of(test.inputs(), is_run_or_time)) return false;
  std::vector<std::vector<double>> tables;  // The values of each.
  const Expression rest = with_parts_replaced(test, [&](const Expression& part) -> std::optional<Expression> {
    if (part.root().op != Op::kLookup || !depends_on_when(part)) return std::nullopt;
    const std::vector<Input> by = part.inputs();
    if (!std::ranges::any_of(by, is_users_column) && !std::ranges::contains(by, "time", &Input::name))
      return std::nullopt;
    const auto own = std::ranges::find(shutting, part.root().table,
                                       [](const ShuttingTable& each) { return each.lookup.root().table; });
    const bool is_left_out = own != shutting.end() && std::ranges::all_of(by, is_run_or_time);
    std::erase_if(tables.emplace_back(part.root().table->values),
                  [&](double value) { return std::isnan(value) || (is_left_out && own->shuts(value)); });
    return expression_of(stand_in(tables.size() - 1));
  });
  for (size_t index = 0; index < tables.size(); ++index) {
    const std::vector<double>& values = tables[index];
    if (values.empty()) continue;
    auto verdict = [&](double value) {
      const expr::Assumptions assumed{{stand_in(index), exactly(value)}};
      return std::pair(expr::can_pass(rest, assumed), expr::can_fail(rest, assumed));
    };
    const auto least = verdict(std::ranges::min(values));
    if (least != verdict(std::ranges::max(values)) || has_a_vast_value(values) ||
        (std::ranges::contains(values, 0.0) && least != verdict(0)))
      return true;
  }
  return false;
}

}  // namespace

TimeSet runs_shut_out(const Plan& plan, const Expression& cut, Subject member) {
  std::vector<Expression> clauses = clauses_of(cut);
  std::erase_if(clauses, [&](const Expression& clause) {
    return !std::ranges::contains(clause.inputs(), Input::column("run", member));
  });
  if (clauses.empty()) return {};
  std::vector<uint32_t> numbers;
  for (const Timeline::Run& run : plan.timeline->runs) numbers.push_back(run.number);
  ByRun by_run(Expression::all_of(clauses), member, numbers);
  TimeSet times;
  for (size_t run = 0; run < numbers.size(); ++run)
    if (!by_run.can_pass(run))
      for (const Interval& each : plan.timeline->runs[run].recorded) extend(times, each);
  return times;
}

void refuse_changing_parts(const Plan& plan, const Expression& cut, std::span<const uint32_t> runs) {
  const std::vector shutting =
      plan.request.level >= kLevel6 ? tables_that_shut(cut) : std::vector<ShuttingTable>();
  for (const Expression& clause : clauses_of(cut)) {
    const std::vector<Expression> tests = tests_in(clause);
    if (std::ranges::none_of(tests, depends_on_when)) continue;
    const auto choice = std::ranges::find_if(tests, [&](const Expression& test) {
      return may_choose_a_part(test, plan.schema()) || has_a_switch(test, shutting);
    });
    if (choice == tests.end()) continue;
    const ByRun by_prompt(clause, Subject::kPrompt, runs),
        by_delayed(by_prompt.rest(), Subject::kDelayed, runs);
    if (!by_prompt.differs() && !by_delayed.differs() &&
        std::ranges::none_of(tests_in(by_delayed.rest()), depends_on_when))
      continue;
    choice->root().span.refuse(
        "live time: what this allows changes with the run or the time, so no one live time holds for all "
        "that "
        "it counts. If it shuts out a module's bad runs, ask for one module at a time, with a cut such as "
        "`module == 1` on each member, or by `rates` with `by`. If it shuts out times, list the others in "
        "`times`. Otherwise ask apart for the runs in which it is the same.");
  }
}

}  // namespace corrow
