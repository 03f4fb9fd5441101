#include "live_time/clauses.h"

#include <algorithm>
#include <ranges>

#include "expr/suggest.h"
#include "live_time/advice.h"
#include "live_time/times_where.h"
#include "search/spec/implied_vetoes.h"

namespace corrow {
namespace {

using expr::Expression, expr::Input, expr::Node, expr::Op, expr::Source;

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
  with_parts_replaced(cut, [&](const Expression& part) -> std::optional<Expression> {
    if (part.root().op != Op::kLookup) return std::nullopt;
    if (*clock_of(part) != '\0') name = part.root().table->name;
    return part;
  });
  return name;
}

class Sorter {
 public:
  Sorter(const Plan& plan, const Detector& detector, const PairParts& pairs, const TimeSet& prompts)
      : plan_(plan), search_(plan.search()), detector_(detector), pairs_(pairs), prompts_(prompts) {}

  SortedClauses sort() && {
    for (const Clause& clause : clauses_of(search_.pair_cut(), search_.efficiency))
      report(clause, take(clause));
    for (const auto& [name, written] : search_.partial_vetoes)
      refuse(
          written, name,
          std::format("by {}, this cut drops some pairs for the events around them and not others. If it is "
                      "a veto, move it into `vetoes`, where it holds for every pair",
                      expr::quote(name)));
    for (const Need& need : pairs_.needs()) {
      if (need.member || need.is_of_veto) continue;
      for (const Clause& clause : clauses_of(need.cut, search_.efficiency))
        if (const std::string cause = cause_of_change(clause.cut); !cause.empty() && !clause.is_named)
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
    const Node& node = clause.cut.root();
    const bool is_gap = (node.op == Op::kNot ? node.operands[0]->op == Op::kIsNan
                                             : node.implicit && node.op != Op::kLessOrGreater) &&
                        !clause.written.text().contains("isnan");
    if (!clause.written.source || (is_gap && taken_as == "efficiency")) return;
    const Json row{{"of", clause.written.source->place},
                   {"clause", is_gap              ? std::format("not isnan({})", clause.written.text())
                              : clause.is_negated ? std::format("not ({})", clause.written.text())
                                                  : std::string(clause.written.text())},
                   {"taken_as", taken_as}};
    if (sorted_.report.empty() || sorted_.report.back() != row) sorted_.report.push_back(row);
  }

  std::string_view take(const Clause& clause) {
    const Expression cut = with_fixed_columns(clause.cut, search_);
    const std::vector<Input> inputs = cut.inputs();
    const std::vector<Expression> tests = tests_in(cut);
    auto is_gate_given = [&](std::span<const Input> fixed) {
      return std::ranges::all_of(tests, [&](const Expression& test) { return is_gate(test, clause, fixed); });
    };
    if (is_gate_given({})) return "gate";
    // Where the run or the time decides one of its tests with the part, even a named clause may shut that
    // out.
    sorted_.gates_by_part |=
        std::ranges::any_of(inputs, is_run_or_time) &&
        std::ranges::any_of(inputs, [&](const Input& input) { return detector_.has(input.name); });
    if (is_gate_given(pairs_.fixed_inputs())) return "gate";
    if (clause.is_named) return !clause.unnamed_looks.empty() && costs_time(cut) ? "gate" : "efficiency";
    if (std::ranges::all_of(inputs, [&](const Input& input) { return detector_.has(input.name); }))
      return "gate";
    if (std::ranges::any_of(tests, picks_events)) {
      refuse(clause.written, "event", "event numbers cover no known time. Select with `runs` or `times`");
    } else if (const std::string cause = cause_of_change(cut); !cause.empty()) {
      const bool reads_dt = cut.uses(expr::Subject::kPrompt) && cut.uses(expr::Subject::kDelayed);
      if (std::ranges::all_of(inputs, is_run_or_time) && !reads_dt)
        return take_limit_by_time(clause, cut, cause);
      refuse(clause.written, cause, kMixed);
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

  // A table by time may hold the detector's state, or the scores of single events. If the limit always holds,
  // the two readings agree.
  std::string_view take_limit_by_time(const Clause& clause, const Expression& cut, const std::string& table) {
    const auto passing = times_where(cut, *plan_.timeline, prompts_, plan_.request.probes.dt.low);
    if (passing == prompts_) return "gate";
    std::string cure = "write NaN in the cells that fail it";
    if (passing && passing->size() <= kMostListed) {
      Json list = Json::array();
      for (const auto& [start, end] : *passing) list.push_back({start, end});
      cure = "give the search times=" + list.dump();
    }
    refuse(
        clause.written, table,
        "a limit on a table by time may select good times, or single events. If it selects times, " + cure);
    return "";
  }

  bool costs_time(const Expression& cut) const {
    const bool reads_a_veto = std::ranges::any_of(cut.inputs(), [&](const Input& input) {
      return input.source != Source::kColumn &&
             std::ranges::any_of(search_.vetoes, [&](const LookSpec& look) {
               return input.name == look.name || input.name.starts_with(look.name + "_");
             });
    });
    return reads_a_veto && std::ranges::none_of(search_.near, std::bind_front(passes_in_a_crowd, cut));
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
  const TimeSet& prompts_;
  SortedClauses sorted_;
  expr::Span first_;
  std::string why_;
  std::set<std::string> names_;
};

}  // namespace

SortedClauses sort_clauses(const Plan& plan, const Detector& detector, const PairParts& pairs,
                           const TimeSet& prompts) {
  return Sorter(plan, detector, pairs, prompts).sort();
}

}  // namespace corrow
