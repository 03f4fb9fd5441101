#include "live_time/parts.h"

#include <algorithm>
#include <ranges>

#include "base/steps.h"
#include "expr/analysis.h"
#include "expr/lookup.h"
#include "expr/suggest.h"
#include "search/spec/implication.h"
#include "search/spec/table_values.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Source;
using enum expr::Subject;

constexpr uint64_t kStepsPerPart = 10;

void require_columns(const Plan& plan, std::span<const std::string> names) {
  std::vector<std::string> known;
  for (const Field& field : plan.schema())
    if (field.type != Type::kAddress && is_users_column(Input::column(field.name)))
      known.push_back(field.name);
  for (const std::string& name : names) {
    if (!plan.timeline->segments.empty() && !std::ranges::contains(known, name))
      fail(Fault::kInput, "quality.parts: {} is no column that could name parts. {}", expr::quote(name),
           expr::suggest(name, known, "columns"));
    plan.compile(expr::parse_value({"quality.parts", std::format("`{}`", name)}, {}));
  }
}

bool fails_on_nan(const Expression& cut, const Input& input) {
  expr::Assumptions known{{input, {.nan = true}}};
  for (const Input& derived :
       {Input{Source::kR, input.subject}, Input{Source::kRho, input.subject}, Input::distance()})
    if (std::ranges::contains(derived.supplied(), input)) known[derived] = {.nan = true};
  return !expr::can_pass(cut, known);
}

// A cut on the pair, such as one on `distance`, asks at least that the event's columns in it are numbers.
Expression watched_of(const Expression& cut, expr::Subject subject) {
  std::vector<Expression> all;
  for (const Clause& clause : clauses_of(own_cut(cut, subject), {}))
    if (!std::ranges::all_of(clause.cut.inputs(), is_run_or_time) || has_table_by_time(clause.cut))
      all.push_back(clause.cut);
  const Expression own = Expression::all_of(all);
  for (const Input& input : cut.inputs())
    if (input == Input::column(input.name, subject) && !is_run_or_time(input) && fails_on_nan(cut, input) &&
        !fails_on_nan(own, Input::column(input.name)))
      all.push_back(Expression::of(expr::Op::kIsNan, {expression_of(Input::column(input.name))}).negated());
  return Expression::all_of(all);
}

// A value that tables give, and how a test uses it.
struct Scale {
  enum Use { kFactor, kLimit, kTerm };
  Expression value;  // A look-up, or a factor that is a sum of look-ups and numbers.
  Use use;
};

bool is_sum(const expr::Node& node) { return node.op == expr::Op::kAdd || node.op == expr::Op::kSubtract; }

bool has_only_tables(const expr::Node& node) {
  return node.op == expr::Op::kLookup ||
         (node.op != expr::Op::kInput && std::ranges::all_of(node.operands, [](const expr::NodePtr& each) {
            return has_only_tables(*each);
          }));
}

// Those by which the tests that `keep` picks scale, limit or shift what is measured.
std::vector<Scale> scales_in(const Expression& cut, const std::function<bool(const Expression&)>& keep) {
  using enum expr::Op;
  std::vector<Scale> scales;
  std::set<std::pair<expr::NodePtr, Scale::Use>> seen;
  const auto visit = [&](this const auto& self, const expr::NodePtr& node, Scale::Use use) -> void {
    if (!expr::has_lookup(*node) || !seen.emplace(node, use).second) return;
    if (node->op == kLookup || (use == Scale::kFactor && is_sum(*node) && has_only_tables(*node))) {
      const Expression value(node);
      const auto is_known = [&](const Scale& each) { return each.use == use && is_same(each.value, value); };
      if (std::ranges::none_of(scales, is_known)) scales.push_back({value, use});
      return;
    }
    const bool compares = node->op >= kLess && node->op <= kLessOrGreater;
    for (const expr::NodePtr& operand : node->operands)
      self(operand, is_sum(*node) ? Scale::kTerm : compares ? Scale::kLimit : Scale::kFactor);
  };
  for (const Expression& test : tests_in(cut)) {
    if (!std::ranges::all_of(test.inputs(), is_run_or_time) && keep(test))
      visit(std::make_shared<const expr::Node>(test.root()), Scale::kFactor);
  }
  return scales;
}

}  // namespace

Detector::Detector(const Plan& plan)
    : quality(plan.search().quality ? plan.search().quality : std::make_shared<const Quality>()),
      off(plan.off),
      quiet(quality->times_of(quality->quiet, *plan.timeline, &plan.scope)) {
  for (const Quality::Column& column : quality->columns) names.push_back(column.name);
  require_columns(plan, names);
  for (size_t part = 0; part < quality->parts(); ++part) labels.push_back(quality->values_of(part));
}

std::vector<Input> Detector::inputs(expr::Subject subject) const {
  std::vector<Input> all;
  all.reserve(names.size());
  for (const std::string& name : names) all.push_back(Input::column(name, subject));
  return all;
}

Fixed Detector::fixed(std::span<const Input> inputs, size_t part) const {
  Fixed all;
  for (const auto& [name, value] : std::views::zip(names, labels[part]))
    for (const Input& input : inputs)
      if (input.name == name) all.emplace(input, expr::Number::of(expr::Wide{value}));
  return all;
}

TimeSet Detector::undeclared(const TimeSet& times, std::optional<size_t> part) const {
  TimeSet rest = times;
  for (const PartTimes* declared : {&off, &quiet}) {
    rest = times_without(rest, declared->all);
    if (part && !declared->own.empty()) rest = times_without(rest, declared->own[*part]);
  }
  return rest;
}

std::string Detector::text_of(const Label& label) const {
  std::string text;
  for (const auto& [name, value] : std::views::zip(names, label))
    text += std::format("{}{} {}", text.empty() ? "" : ", ", name, value);
  return text.empty() ? "the detector" : text;
}

std::string Detector::cut_for(size_t part) const {
  std::string cut;
  for (const auto& [name, value] : std::views::zip(names, labels[part]))
    cut += std::format("{}`{}` == {}", cut.empty() ? "" : " and ", name, value);
  return cut;
}

std::vector<Watch> events_watched(const SearchSpec& search) {
  const Expression cut = search.pair_cut(), zero = Expression::of(expr::Number::of(0.0));
  std::vector<Watch> all;
  for (const Need& need : events_needed(search))
    all.push_back({need, watched_of(need.member ? cut : need.cut, need.member.value_or(kEvent))});
  for (const Watch& need : std::vector(all)) {
    const expr::Subject own = need.member.value_or(kEvent);
    auto is_own = [&](const Expression& part) {
      return std::ranges::all_of(part.inputs(), [&](const Input& input) {
        return input.source == Source::kColumn && input.subject == own;
      });
    };
    // No one event shows that a test on several can pass.
    for (const bool is_shown : {true, false}) {
      for (const auto& [lookup, use] : scales_in(need.member ? cut : need.cut, [&](const Expression& test) {
             return is_own(test) == is_shown;
           })) {
        if (!is_own(lookup) || !lookup.uses(own)) continue;
        const Expression table = lookup.with_subject(own, kEvent);
        std::vector odds{Expression::of(expr::Op::kIsNan, {table})};
        // To a term of a sum, 0 or a negative number is like any other, and so it is to a limit on several
        // events.
        if (use == Scale::kFactor || (use == Scale::kLimit && is_shown))
          odds.append_range(std::array{Expression::of(expr::Op::kEqual, {table, zero}),
                                       Expression::of(expr::Op::kLess, {table, zero})});
        for (const Expression& odd : odds)
          all.push_back({need, is_shown ? Expression::all_of({need.watched, odd}) : Expression::any_of({}),
                         table, odd});
      }
    }
  }
  return all;
}

PairParts::PairParts(const Detector& detector, const Plan& plan)
    : detector_(detector),
      search_(plan.search()),
      needs_(events_watched(search_)),
      lie_in_one_(pairs_lie_in_one_part(search_, *detector.quality)) {
  std::vector<std::string> split = lie_in_one_ ? detector.names : std::vector<std::string>();
  if (const auto& by = plan.request.by;
      by && is_users_column(by->root().input) && !by->root().input.name.empty()) {
    split.push_back(by->root().input.name);
    is_by_part_ = detector.names == std::vector{split.back()};
  }
  for (const std::string& name : split) {
    fixed_inputs_.push_back(Input::column(name, kPrompt));
    if (holds_equal(search_, *detector.quality, name))
      fixed_inputs_.append_range(std::array{Input::column(name, kDelayed), Input::column(name, kMember)});
  }
}

std::vector<size_t> PairParts::with_pairs(const Expression& also) const {
  std::vector cuts{needs_[0].cut, also};
  if (lie_in_one_ && search_.window) cuts.push_back(needs_[1].cut);
  std::vector<size_t> parts;
  for (const auto [part, is_allowed] : std::views::enumerate(detector_.allows(Expression::all_of(cuts))))
    if (is_allowed) parts.push_back(part);
  return parts;
}

bool PairParts::goes_by_part(const Need& need) const {
  return std::ranges::any_of(need.cut.inputs(), [&](const Input& input) {
    return input.subject != kEvent && detector_.has(input.name);
  });
}

std::vector<uint8_t> PairParts::looked_at(const Need& need, size_t part) const {
  return detector_.allows(with_values(need.cut, detector_.fixed(fixed_inputs_, part)));
}

PairParts::Needed PairParts::further_needed(std::optional<size_t> part) const {
  Needed further;
  if (!part || !lie_in_one_ || detector_.off.own.empty()) return further;
  const auto& [of_all, of_part] = search_.needed_parts;
  std::set<uint32_t> own = of_part.contains(*part) ? of_part.at(*part) : std::set<uint32_t>();
  if (!detector_.off.own[*part].empty()) own.insert(*part);
  take_steps(kStepsPerPart * (1 + own.size()));
  for (const auto [more, common] : std::views::zip(further, of_all))
    std::ranges::copy_if(own, std::inserter(more, more.end()),
                         [&](uint32_t each) { return !common.contains(each); });
  return further;
}

PairParts::Needed PairParts::all_needed(Needed further) const {
  for (const auto [parts, common] : std::views::zip(further, search_.needed_parts.of_all)) {
    take_steps(kStepsPerPart * common.size());
    parts.insert_range(common);
  }
  return further;
}

bool PairParts::differ_in_outages() const {
  return std::ranges::any_of(std::views::iota(size_t{0}, detector_.off.own.size()),
                             [this](size_t part) { return further_needed(part) != Needed(); });
}

}  // namespace corrow
