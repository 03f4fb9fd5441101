#include "live_time/clauses.h"

#include <algorithm>
#include <ranges>

#include "expr/suggest.h"
#include "live_time/advice.h"
#include "live_time/gates.h"
#include "live_time/parts.h"
#include "live_time/probe_volume.h"
#include "live_time/silent_clauses.h"
#include "live_time/times_where.h"
#include "search/spec/implication.h"
#include "search/spec/implied_vetoes.h"
#include "search/spec/table_gaps.h"

namespace corrow {
namespace {

using expr::Expression, expr::Input, expr::Node, expr::Op, expr::Source, expr::Subject;

constexpr double kLongestPrescale = 1000;
constexpr const char* kLeaveOut =
    "If it shuts out bad times or places, leave those out by `runs`, `times`, NaN in a table or a plain cut";

// Whether it reads event numbers other than to thin the events, as `event % 10 == 0` does.
bool picks_events(const Node& node) {
  if (!moves_with(node, "event")) return false;
  if (node.op == Op::kInput) return true;
  const Node &left = *node.operands.front(), &right = *node.operands.back();
  if ((node.op == Op::kModulo || node.op == Op::kBitAnd) && left.op == Op::kInput &&
      right.op == Op::kNumber && right.number.real > 0 && right.number.real <= kLongestPrescale)
    return false;
  return std::ranges::any_of(node.operands, [](const expr::NodePtr& each) { return picks_events(*each); });
}

// What makes a test change: best of all, a table.
std::string cause_of(const Expression& test) {
  std::string name;
  with_parts_replaced(test, [&](const Expression& part) -> std::optional<Expression> {
    if (part.root().op != Op::kLookup) return std::nullopt;
    if (name.empty() || std::ranges::any_of(part.inputs(), is_run_or_time)) name = part.root().table->name;
    return part;
  });
  if (!name.empty()) return name;
  const std::vector<Input> inputs = test.inputs();
  return std::ranges::min(
             inputs, {},
             [](const Input& input) { return std::pair(!is_run_or_time(input), is_position(input)); })
      .name;
}

class Sorter {
 public:
  Sorter(const Plan& plan, const TimeSet& prompts)
      : plan_(plan), search_(plan.search()), prompts_(prompts), parts_(plan), changes_(plan, prompts) {
    if (needs_volume(search_))
      volume_.emplace(
          Expression::all_of({plan.request.probes.volume, volume_of_cuts(plan.request, changes_)}));
  }

  SortedClauses sort() && {
    clauses_ = clauses_of(search_.pair_cut(), search_.efficiency);
    for (const Clause& clause : clauses_)
      if (member_of(clause.cut) == kPair) of_both_.insert_range(clause.cut.inputs());
    for (const Clause& clause : clauses_) {
      const std::string_view taken_as = take(clause);
      const Node& node = clause.cut.root();
      const bool is_gap = (node.op == Op::kNot ? node.operands[0]->op == Op::kIsNan
                                               : node.implicit && node.op != Op::kLessOrGreater) &&
                          !clause.written.text().contains("isnan");
      if (!clause.written.source || (is_gap && taken_as == "efficiency")) continue;
      const Json row{{"of", clause.written.source->place},
                     {"clause", is_gap              ? std::format("not isnan({})", clause.written.text())
                                : clause.is_negated ? std::format("not ({})", clause.written.text())
                                                    : std::string(clause.written.text())},
                     {"taken_as", taken_as}};
      if (sorted_.report.empty() || sorted_.report.back() != row) sorted_.report.push_back(row);
    }
    for (const Subject member : {Subject::kPrompt, Subject::kDelayed, kPair}) add_calibration(member);
    return std::move(sorted_);
  }

 private:
  static constexpr Subject kPair = Subject::kMember;

  // The clauses on one member alone, or the rest.
  struct Group {
    std::vector<Expression> cuts, settled;
    std::vector<std::pair<Expression, Calibration>> switches;  // With the cut that holds either way.
    std::map<std::string, bool> classes;  // That they read, and whether they ask for each or against it.
    std::optional<expr::Span> written;
    std::set<std::string> names;
    bool is_by_run_alone = true;
  };

  static Subject member_of(const Expression& cut) {
    if (cut.uses(Subject::kPrompt) == cut.uses(Subject::kDelayed) ||
        std::ranges::contains(cut.inputs(), Source::kNear, &Input::source))
      return kPair;
    return cut.uses(Subject::kPrompt) ? Subject::kPrompt : Subject::kDelayed;
  }

  std::string_view take(const Clause& clause) {
    const Expression cut = with_fixed_columns(clause.cut, search_);
    const std::vector<Expression> tests = tests_in(cut);
    Group& group = groups_[member_of(clause.cut)];
    if (std::ranges::all_of(tests, [&](const Expression& test) { return is_gate(test, clause); }))
      return "gate";
    group.cuts.push_back(clause.cut);
    if (std::ranges::all_of(tests,
                            [&](const Expression& test) { return is_gate(test, clause, parts_.apart); })) {
      sorted_.gates_by_part |= std::ranges::any_of(cut.inputs(), is_run_or_time);
      return "gate";
    }
    if (clause.is_named) return !clause.unnamed_looks.empty() && costs_time(cut) ? "gate" : "efficiency";
    if (picks_parts(cut) && std::ranges::none_of(cut.inputs(), is_run_or_time)) return "gate";
    if (picks_events(cut.root())) {
      sorted_.unruled.add(clause.written, "event numbers cover no known time. Select with `runs` or `times`",
                          {"event"});
      return "";
    }
    if (const std::set<std::string> names = hidden_clocks(clause.cut, parts_.names()); !names.empty())
      sorted_.unruled.add(clause.written,
                          "this cut on both members may shut time out, if a column of yours in it stands for "
                          "the time. If so, put a cut on one member, or `times`, in its place",
                          names);
    std::map<std::string, bool> classes;
    note_classes(cut.root(), true, classes);
    for (const auto& [name, is_wanted] : classes)
      if (is_wanted) group.classes[name] = true;
    const Changes::Box* box = volume_ ? &volume_->box() : nullptr;
    if (add_switch(clause, cut)) return "calibration";
    const Expression settled = settled_tests(cut, clause.written, group, box);
    if (!settled.passes_everything()) {
      group.settled.push_back(settled);
      if (Group& pair = groups_[kPair]; &group != &pair && is_tied_to_the_pair(cut))
        pair.settled.push_back(settled_tests(cut, clause.written, pair, box));
      return "calibration";
    }
    if (costs_time(cut)) return "gate";
    return std::ranges::all_of(cut.inputs(),
                               [](const Input& input) { return is_position(input) || input.name == "time"; })
               ? "probe"
               : "efficiency";
  }

  // Whether a clause on both members reads one of its columns too. The events that it keeps might then never
  // pair.
  bool is_tied_to_the_pair(const Expression& cut) const {
    std::vector<Input> own = cut.inputs();
    std::erase_if(own, [&](const Input& input) {
      return is_position(input) || is_run_or_time(input) || std::ranges::contains(parts_.apart, input);
    });
    return std::ranges::any_of(own, [&](const Input& input) { return of_both_.contains(input); });
  }

  bool picks_parts(const Expression& cut) const {
    return std::ranges::all_of(
        cut.inputs(), [&](const Input& input) { return is_run_or_time(input) || parts_.has(input.name); });
  }

  bool acts_as_veto(const Expression& cut) const {
    return std::ranges::any_of(cut.inputs(), [&](const Input& input) {
      return input.source != Source::kColumn &&
             std::ranges::any_of(search_.vetoes, [&](const LookSpec& look) {
               return look.use == LookSpec::Use::kVeto &&
                      (input.name == look.name || input.name.starts_with(look.name + "_"));
             });
    });
  }

  bool costs_time(const Expression& cut) const {
    return acts_as_veto(cut) && std::ranges::none_of(search_.near, std::bind_front(passes_in_a_crowd, cut));
  }

  // A test of the run or the time may switch a cut on and off, as for a hot spot. That could as well shut a
  // part out, so next to all that pass must do so either way.
  bool add_switch(const Clause& clause, const Expression& cut) {
    std::optional<Expression> first;
    std::vector<Expression> settled;
    const Expression either_way = cut.negated()
                                      .relaxed([&](const Expression& test) {
                                        const Expression own = changes_.settled(test).value_or(Expression());
                                        if (!expr::can_pass(own) && !first) first = test;
                                        if (expr::can_pass(own)) settled.push_back(own);
                                        return expr::can_pass(own);
                                      })
                                      .negated();
    if (!first || !expr::can_pass(either_way)) return false;
    settled.push_back(either_way);
    groups_[member_of(clause.cut)].switches.emplace_back(Expression::all_of(settled),
                                                         Calibration{.written = clause.written,
                                                                     .names = {cause_of(*first)},
                                                                     .least_share = 1 - kSlightShare,
                                                                     .cure = cure_for(cut),
                                                                     .is_switch = true});
    return true;
  }

  Expression settled_tests(const Expression& cut, const expr::Span& written, Group& group,
                           const Changes::Box* box) {
    std::vector<Expression> all;
    for (const Expression& test : tests_in(cut)) {
      const std::optional<Expression> settled = changes_.settled(test, box);
      if (!settled) continue;
      if (!expr::can_pass(*settled) ||
          (picks_parts(test) && !std::ranges::all_of(test.inputs(), is_run_or_time))) {
        sorted_.unruled.add(
            written,
            "this cut changes with the run or the time, and is neither a gate nor a calibration. " +
                cure_for(cut),
            {cause_of(test)});
        return {};
      }
      all.push_back(*settled);
      group.is_by_run_alone &=
          tests_in(cut).size() == 1 && std::ranges::all_of(test.inputs(), [&](const Input& input) {
            return input.name == "run" || (input.source == Source::kColumn && !is_position(input) &&
                                           plan_.compile(expression_of(input)).type() == Type::kFloat64);
          });
      group.names.insert(cause_of(test));
      if (!group.written) group.written = written;
    }
    return Expression::all_of(all);
  }

  std::string cure_for(const Expression& cut) const {
    constexpr size_t kMostListed = 20;
    std::vector<Input> others = cut.inputs();
    std::erase_if(others, is_run_or_time);
    if (const auto times = others.empty() ? times_where(cut, *plan_.timeline, prompts_, 0) : std::nullopt;
        times && times->size() <= kMostListed) {
      Json list = Json::array();
      for (const auto& [start, end] : *times) list.push_back({start, end});
      return std::format("If it selects good times, give the search times={}", list.dump());
    }
    if (others.size() == 1 && is_users_column(others[0]) &&
        std::ranges::all_of(tests_in(cut),
                            [&](const Expression& each) { return is_gate(each, {}, others); }) &&
        plan_.compile(expression_of(others[0])).type() != Type::kFloat64)
      return std::format(
          R"(If `{0}` names the detector's parts, keep each pair within one, and give the option parts="{0}" (--parts {0}))",
          others[0].name);
    return kLeaveOut;
  }

  // Changes a cut within a tag so that the tag holds only if it would at any time.
  void tighten(Expression& cut, bool is_wanted, Group& group) {
    std::vector<Expression> parts;
    for (const Clause& clause : clauses_of(with_gaps_spelled_out(cut), search_.efficiency)) {
      parts.push_back(clause.cut);
      if (clause.is_named) continue;
      note_classes(clause.cut.root(), is_wanted, group.classes);
      const Expression settled = settled_tests(clause.cut, clause.written, group, nullptr);
      parts.back() = is_wanted ? Expression::all_of({clause.cut, settled})
                               : Expression::any_of({clause.cut, settled.negated()});
    }
    // Each is wrapped, or ClassSpec::brief_events() might take two for a class that is written out.
    for (Expression& part : parts) part = Expression::of(Op::kAnd, {part});
    cut = Expression::all_of(parts);
  }

  void add_calibration(Subject member) {
    Group& group = groups_[member];
    if (group.cuts.empty()) return;
    auto on_one = [&](const std::vector<Expression>& cuts) {
      return Expression::all_of(cuts).with_subject(member, Subject::kEvent);
    };
    SearchSpec as_written{.prompt = on_one(group.cuts), .classes = search_.classes};
    if (member == kPair)
      as_written = {.prompt = search_.prompt,
                    .delayed = search_.delayed,
                    .window = search_.window,
                    .where = search_.where,
                    .classes = search_.classes,
                    .near = search_.near,
                    .every_third = search_.every_third,
                    .shifts = search_.shifts};
    as_written.times = prompts_;
    auto with_cut = [&](const Expression& more) {
      SearchSpec search = as_written;
      Expression& cut = member == kPair ? search.where : search.prompt;
      cut = Expression::all_of({cut, member == kPair ? more : on_one({more})});
      return search;
    };
    for (auto& [either_way, calibration] : group.switches) {
      calibration.as_written = as_written;
      calibration.strictest = with_cut(either_way);
      sorted_.calibrations.push_back(calibration);
    }
    SearchSpec strictest = with_cut(Expression::all_of(group.settled));
    for (NearSpec& near : strictest.near)
      if (std::ranges::any_of(clauses_, [&](const Clause& clause) {
            return !clause.is_named && asks_for(clause.cut, near) && !acts_as_veto(clause.cut);
          }))
        for (Expression* cut : {&near.look.events, &near.look.where}) tighten(*cut, true, group);
    for (ClassSpec& each : strictest.classes | std::views::reverse)
      if (const auto read = group.classes.find(each.name); read != group.classes.end())
        for (Expression* cut : {&each.with, &each.where}) tighten(*cut, read->second, group);
    if (!group.written) return;
    sorted_.calibrations.push_back({std::move(as_written), std::move(strictest), *group.written, group.names,
                                    0.5, kLeaveOut, group.is_by_run_alone});
  }

  const Plan& plan_;
  const SearchSpec& search_;
  const TimeSet& prompts_;
  const Parts parts_;
  const Changes changes_;
  std::optional<ProbeVolume> volume_;
  std::vector<Clause> clauses_;
  std::set<Input> of_both_;
  std::map<Subject, Group> groups_;
  SortedClauses sorted_;
};

}  // namespace

SortedClauses sort_clauses(const Plan& plan, const TimeSet& prompts) { return Sorter(plan, prompts).sort(); }

bool are_alike(const Calibration& one, const Calibration& other) {
  const SearchSpec &a = one.strictest, &b = other.strictest;
  auto is_plain = [](const SearchSpec& search) {
    return !search.window && search.where.passes_everything() &&
           !std::ranges::contains(search.prompt.inputs(), Source::kClass, &Input::source);
  };
  return is_plain(a) && is_plain(b) && a.times == b.times && is_same(a.prompt, b.prompt);
}

void Unruled::add(const expr::Span& written, std::string why, const std::set<std::string>& names) {
  // Each has its own cure, and `efficiency` may be the wrong one for it.
  if (names_.empty())
    first_ = written, why_ = std::move(why);
  else if (!std::ranges::includes(names_, names))
    why_ += std::format(".\nAs for {}: {}", expr::quote(written.text()), why);
  names_.insert_range(names);
}

void Unruled::add_unless_mild(const Calibration& calibration, int64_t as_written, int64_t strictest) {
  if (strictest > 0 &&
      static_cast<double>(strictest) >= calibration.least_share * static_cast<double>(as_written))
    return;
  add(calibration.written,
      std::format("this cut changes with the run, the time or the place, and of the {} that pass, only {} "
                  "would pass throughout, which is too few to take it for a calibration. {}",
                  as_written, strictest, calibration.cure),
      calibration.names);
}

void Unruled::require_none(const SearchSpec& search) const {
  if (!names_.empty())
    first_.refuse(std::format("live time: {}. If it is to cost no live time, give {}.", why_,
                              efficiency_with(search, names_)));
}

}  // namespace corrow
