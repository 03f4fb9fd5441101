#include "live_time/clauses.h"

#include <algorithm>
#include <ranges>

#include "expr/suggest.h"
#include "live_time/advice.h"
#include "live_time/live_cells.h"
#include "live_time/times_where.h"
#include "search/spec/implied_vetoes.h"
#include "search/spec/table_values.h"

namespace corrow {
namespace {

using expr::Expression, expr::Input, expr::Node, expr::Op;

// Whether it reads event numbers other than to thin the events evenly, as `event % 10 == 0` does.
bool picks_events(const Expression& test) {
  const Node& node = test.root();
  if (!moves_with(node, "event")) return false;
  if (node.op != Op::kEqual && node.op != Op::kNotEqual && node.op != Op::kLessOrGreater) return true;
  return !std::ranges::all_of(node.operands, [](const expr::NodePtr& side) {
    return side->op == Op::kNumber || (side->op == Op::kModulo && side->operands[0]->op == Op::kInput &&
                                       side->operands[1]->op == Op::kNumber);
  });
}

// The name of what makes `cut` change with the run or the time: best of all, a table's. Empty if nothing
// does.
std::string cause_of_change(const Expression& cut) {
  auto clock_of = [](const Expression& part) {
    return moves_with(part.root(), "run") ? "run" : moves_with(part.root(), "time") ? "time" : "";
  };
  std::string name = clock_of(cut);
  for (const Expression& lookup : lookups_in(cut))
    if (*clock_of(lookup) != '\0') name = lookup.root().table->name;
  return name;
}

// Whether each test of `cut` that changes with the run or the time holds a calibrated value of one event
// against a constant. Such a value is as good as a stored one, and the alarm hears what becomes of it.
bool only_calibrates(const Expression& cut, const Detector& detector) {
  return std::ranges::all_of(tests_in(cut), [&](const Expression& test) {
    if (cause_of_change(test).empty()) return true;
    bool by_parts_alone = true;
    const std::vector<Input> measured =
        with_parts_replaced(test, [&](const Expression& part) -> std::optional<Expression> {
          if (part.root().op != Op::kLookup) return std::nullopt;
          by_parts_alone &=
              cause_of_change(part).empty() || std::ranges::all_of(part.inputs(), [&](const Input& input) {
                return is_run_or_time(input) || detector.has(input.name);
              });
          return Expression();
        }).inputs();
    return by_parts_alone && measured.size() == 1 &&
           !(test.uses(expr::Subject::kPrompt) && test.uses(expr::Subject::kDelayed)) &&
           (measured[0].name == "energy" ||
            (is_users_column(measured[0]) && !detector.has(measured[0].name))) &&
           std::ranges::any_of(test.root().operands,
                               [](const expr::NodePtr& side) { return Expression(side).inputs().empty(); });
  });
}

class Sorter {
 public:
  Sorter(const Plan& plan, const Detector& detector, const PairParts& pairs)
      : plan_(plan), search_(plan.search()), detector_(detector), pairs_(pairs) {}

  SortedClauses sort() && {
    for (const Clause& clause : clauses_of(search_.pair_cut(), search_.named)) {
      const std::string_view taken_as = take(clause);
      report(clause, taken_as);
      if (taken_as != "gate" && has_settings(clause.cut) && !may_limit_scores(clause.cut, search_) &&
          times_open(plan_, clause.cut, scope_, plan_.request.probes.dt.low) != scope_)
        report(clause, "gate");
    }
    for (const auto& [name, written] : search_.partial_vetoes)
      refuse(
          written, name,
          std::format("by {}, this cut drops some pairs for the events around them and not others. If it is "
                      "a veto, move it into `vetoes`, where it holds for every pair",
                      expr::quote(name)));
    for (const Watch& need : pairs_.needs()) {
      if (need.member || need.table || need.is_of_veto || need.is_named) continue;
      for (const Clause& clause : clauses_of(need.cut, search_.named))
        if (const std::string cause = cause_of_change(clause.cut);
            !cause.empty() && !clause.is_named && !only_calibrates(clause.cut, detector_))
          refuse(clause.written, cause, kMixed);
    }
    if (!names_.empty())
      first_.refuse(std::format("live time: {}. If it is to cost no live time, give {}.", why_,
                                efficiency_with(search_.efficiency, names_)));
    return std::move(sorted_);
  }

 private:
  static constexpr const char* kMixed =
      "this cut mixes the run or the time with what is measured, so its form does not say if it takes time "
      "out. If it shuts out bad times or parts, declare those as [[off]] in `quality`";

  void report(const Clause& clause, std::string_view taken_as) {
    if (!clause.written.source) return;
    const Json row{{"of", clause.written.source->place},
                   {"clause", clause.is_negated ? std::format("not ({})", clause.written.text())
                                                : std::string(clause.written.text())},
                   {"taken_as", taken_as}};
    if (sorted_.report.empty() || sorted_.report.back() != row) sorted_.report.push_back(row);
  }

  std::string_view take(const Clause& clause) {
    const Expression cut = has_settings(clause.cut) ? with_fixed_columns(clause.cut, search_) : clause.cut;
    const std::vector<Input> inputs = cut.inputs();
    const std::vector<Expression> tests = tests_in(cut);
    auto is_gate_given = [&](std::span<const Input> fixed) {
      return std::ranges::all_of(tests, [&](const Expression& test) { return is_gate(test, fixed); });
    };
    const bool has_scores = may_limit_scores(clause.cut, search_);
    if (is_gate_given({}) && has_scores && !clause.is_named) require_no_scores(clause);
    if (is_gate_given({}) && !(has_scores && clause.is_named)) return "gate";
    // With the part, the run or the time may shut a clause even if that is named, or shut it with another.
    sorted_.gates_by_part |=
        (has_settings(cut) || (expr::has_lookup(cut.root()) && has_settings(search_.pair_cut()))) &&
        std::ranges::any_of(inputs, [&](const Input& input) { return detector_.has(input.name); });
    if (is_gate_given(pairs_.fixed_inputs()) && !has_scores) return "gate";
    if (clause.is_named) return !clause.unnamed_looks.empty() && costs_time(cut) ? "gate" : "efficiency";
    if (std::ranges::all_of(inputs, [&](const Input& input) { return detector_.has(input.name); }))
      return "gate";
    if (std::ranges::any_of(tests, picks_events)) {
      refuse(clause.written, "event", "event numbers cover no known time. Select with `runs` or `times`");
    } else if (const std::string cause = cause_of_change(cut); !cause.empty()) {
      if (!only_calibrates(cut, detector_)) refuse(clause.written, cause, kMixed);
    } else if (cut.uses(expr::Subject::kPrompt) && cut.uses(expr::Subject::kDelayed)) {
      // The alarm hears only what a member's own columns decide. A difference tells no time.
      for (const Input& input : inputs)
        if (is_users_column(input) && !detector_.has(input.name) && moves_with(cut.root(), input.name))
          refuse(clause.written, input.name,
                 "this cut on both members may shut time out, if a column of yours in it stands for the "
                 "time. If so, declare that time as [[off]] in `quality`");
    }
    if (costs_time(cut)) return "gate";
    const bool is_of_probe = std::ranges::all_of(
        inputs, [](const Input& input) { return is_position(input) || input.name == "time"; });
    return is_of_probe ? "probe" : "efficiency";
  }

  // If the limit holds wherever its tables are positive, it says the same of the detector and of scores.
  void require_no_scores(const Clause& clause) {
    auto times_of = [&](const Expression& cut) {
      return times_where(cut, *plan_.timeline, scope_, plan_.request.probes.dt.low);
    };
    std::vector in_doubt{clause.cut.negated()};
    for (const Expression& lookup : lookups_in(clause.cut))
      in_doubt.push_back(Expression::of(Op::kLess, {Expression::of(expr::Number::of(0.0)), lookup}));
    if (times_of(Expression::all_of(in_doubt)) == TimeSet()) return;
    std::string cure = "write NaN in the cells that fail it";
    if (const auto passing = times_of(clause.cut); passing && passing->size() <= kMostListed) {
      Json list = Json::array();
      for (const auto& [start, end] : *passing) list.push_back({start, end});
      cure = "give the search times=" + list.dump();
    }
    refuse(
        clause.written, cause_of_change(clause.cut),
        "a limit on a table by time may select good times, or single events. If it selects times, " + cure);
  }

  bool costs_time(const Expression& cut) const {
    return std::ranges::any_of(search_.vetoes,
                               [&](const LookSpec& veto) {
                                 return std::ranges::find_first_of(veto.implied_by, cut.inputs()) !=
                                        veto.implied_by.end();
                               }) &&
           std::ranges::none_of(search_.near, std::bind_front(passes_in_a_crowd, cut));
  }

  // Each has its own cure, since `efficiency` may be the wrong one for it.
  void refuse(const expr::Span& written, const std::string& name, const std::string& why) {
    if (names_.empty())
      first_ = written, why_ = why;
    else if (!names_.contains(name))
      why_ += why_.contains(why) ? std::format(". So too for {}", expr::quote(written.text()))
                                 : std::format(".\nAs for {}: {}", expr::quote(written.text()), why);
    names_.insert(name);
  }

  const Plan& plan_;
  const SearchSpec& search_;
  const Detector& detector_;
  const PairParts& pairs_;
  const TimeSet scope_ = LiveCells(plan_, {kAllTime}).times();
  SortedClauses sorted_;
  expr::Span first_;
  std::string why_;
  std::set<std::string> names_;
};

}  // namespace

SortedClauses sort_clauses(const Plan& plan, const Detector& detector, const PairParts& pairs) {
  return Sorter(plan, detector, pairs).sort();
}

}  // namespace corrow
