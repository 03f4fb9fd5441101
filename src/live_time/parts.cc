#include "live_time/parts.h"

#include <algorithm>
#include <ranges>

#include "expr/analysis.h"
#include "expr/suggest.h"
#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Source;
using enum expr::Subject;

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

// What `cut` asks of these inputs alone.
Expression cut_on(const Expression& cut, std::span<const Input> inputs) {
  return cut.relaxed([&](const Expression& test) {
    return std::ranges::all_of(test.inputs(),
                               [&](const Input& input) { return std::ranges::contains(inputs, input); });
  });
}

bool fails_on_nan(const Expression& cut, const Input& input) {
  expr::Assumptions known{{input, {.nan = true}}};
  for (const Input& derived :
       {Input{Source::kR, input.subject}, Input{Source::kRho, input.subject}, Input::distance()})
    if (std::ranges::contains(derived.supplied(), input)) known[derived] = {.nan = true};
  return !expr::can_pass(cut, known);
}

// A cut on the pair, such as one on `distance`, asks at least that the event's columns in it are numbers.
Expression watched_of(const Expression& cut, expr::Subject subject, const SearchSpec& search) {
  const Expression unnamed = without_named(cut, search.efficiency);
  std::vector all{own_cut(unnamed, subject).relaxed([](const Expression& test) {
    return std::ranges::none_of(test.inputs(), is_run_or_time);
  })};
  for (const Input& input : unnamed.inputs()) {
    const Input own = Input::column(input.name);
    if (input == Input::column(input.name, subject) && !is_run_or_time(input) &&
        fails_on_nan(unnamed, input) && !fails_on_nan(all[0], own))
      all.push_back(Expression::of(expr::Op::kIsNan, {expression_of(own)}).negated());
  }
  return Expression::all_of(all);
}

// The operands of its `or`, or else itself.
std::vector<Expression> alternatives_of(const Expression& cut) {
  if (cut.root().op != expr::Op::kOr) return {cut};
  std::vector<Expression> all;
  for (const expr::NodePtr& operand : cut.root().operands)
    all.append_range(alternatives_of(Expression(operand)));
  return all;
}

// The cut, and then the same with one alternative in place of each `or`, since each may be a tagger of its
// own.
std::vector<Expression> taggers_in(const Expression& cut) {
  constexpr size_t kMostAlternatives = 64;
  std::vector all{cut};
  std::vector<Expression> clauses = cut.conjuncts();
  for (Expression& clause : clauses) {
    const std::vector<Expression> alternatives = alternatives_of(clause);
    if (alternatives.size() == 1 || alternatives.size() > kMostAlternatives) continue;
    const Expression whole = clause;
    for (const Expression& each : alternatives) {
      clause = each;
      all.push_back(Expression::all_of(clauses));
    }
    clause = whole;
  }
  return all;
}

}  // namespace

Detector::Detector(const Plan& plan)
    : quality(plan.search().quality ? plan.search().quality : std::make_shared<const Quality>()),
      off(plan.off),
      quiet(quality->times_of(quality->quiet, *plan.timeline)) {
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

std::vector<uint8_t> Detector::allows(const Expression& cut, std::span<const Label> some) const {
  Schema schema;
  for (const std::string& name : names) schema.push_back({name, Type::kInt64});
  const expr::Program program(cut_on(cut, inputs(kEvent)), expr::Layout::of(schema));
  std::vector<std::vector<int64_t>> columns(schema.size());
  for (const Label& label : some)
    for (auto [column, value] : std::views::zip(columns, label)) column.push_back(value);
  std::vector<expr::Values> values;
  for (const Input& input : program.inputs())
    values.push_back({columns[std::ranges::find(names, input.name) - names.begin()].data()});
  std::vector<uint8_t> allowed(some.size());
  program.test(values, allowed);
  return allowed;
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

bool holds_equal(const SearchSpec& search, const std::string& column) {
  return std::ranges::any_of(search.where.conjuncts(), [&](const Expression& test) {
    const expr::Node& node = test.root();
    return node.op == expr::Op::kEqual && node.operands[0]->op == expr::Op::kInput &&
           node.operands[1]->op == expr::Op::kInput &&
           test.inputs() == std::vector{Input::column(column, kPrompt), Input::column(column, kDelayed)};
  });
}

std::vector<Need> events_needed(const SearchSpec& search) {
  const Expression pair_cut = search.pair_cut();
  std::vector<Need> needs;
  for (const auto& [member, name] : {std::pair{kPrompt, "prompt"}, {kDelayed, "delayed"}})
    if (member == kPrompt || search.window)
      needs.push_back({own_cut(pair_cut, member), name, member, false, watched_of(pair_cut, member, search)});

  std::set read(std::from_range, without_named(pair_cut, search.efficiency).inputs());
  std::set<std::string> of_vetoes;  // Their names, and the classes that they read.
  auto add = [&](const std::string& name, const Expression& events, const Expression& where) {
    const Expression cut = Expression::all_of({events, where});
    const bool is_of_veto = of_vetoes.contains(name);
    for (const Expression& each : is_of_veto ? taggers_in(cut) : std::vector{cut})
      needs.push_back({each, name, std::nullopt, is_of_veto, watched_of(each, kEvent, search)});
    for (const Input& input : cut.inputs()) {
      read.insert(input);
      if (is_of_veto && input.source == Source::kClass) of_vetoes.insert(input.name);
    }
  };
  for (const LookSpec& veto : search.vetoes) {
    of_vetoes.insert(veto.name);
    add(veto.name, veto.events, veto.where);
  }
  for (const NearSpec& near : search.near)
    if (std::ranges::any_of(read, [&](const Input& input) {
          return input.source == Source::kNear && input.name.starts_with(near.look.name + "_");
        }))
      add(near.look.name, near.look.events, near.look.where);
  for (const ClassSpec& each : search.classes | std::views::reverse)
    if (std::ranges::any_of(read, [&](const Input& input) {
          return input.source == Source::kClass && input.name == each.name;
        }))
      add(each.name, each.with, each.where.with_subject(kEvent, kPrompt).with_subject(kOther, kEvent));
  return needs;
}

PairParts::PairParts(const Detector& detector, const Plan& plan)
    : detector_(detector), search_(plan.search()), needs_(events_needed(search_)) {
  auto is_shared = [&](const std::string& name) { return !search_.window || holds_equal(search_, name); };
  lie_in_one_ = detector.has_parts() && std::ranges::all_of(detector.names, is_shared);
  std::vector<std::string> split = lie_in_one_ ? detector.names : std::vector<std::string>();
  if (const auto& by = plan.request.by;
      by && is_users_column(by->root().input) && !by->root().input.name.empty()) {
    split.push_back(by->root().input.name);
    is_by_part_ = detector.names == std::vector{split.back()};
  }
  for (const std::string& name : split) {
    fixed_inputs_.push_back(Input::column(name, kPrompt));
    if (is_shared(name))
      fixed_inputs_.append_range(std::array{Input::column(name, kDelayed), Input::column(name, kMember)});
  }
}

std::vector<size_t> PairParts::with_pairs(const Expression& also) const {
  std::vector cuts{needs_[0].cut, also};
  if (lie_in_one_ && search_.window) cuts.push_back(needs_[1].cut);
  std::vector<size_t> parts;
  for (const auto [part, is_allowed] :
       std::views::enumerate(detector_.allows(Expression::all_of(cuts), detector_.labels)))
    if (is_allowed) parts.push_back(part);
  return parts;
}

bool PairParts::goes_by_part(const Need& need) const {
  return std::ranges::any_of(need.cut.inputs(), [&](const Input& input) {
    return input.subject != kEvent && detector_.has(input.name);
  });
}

std::vector<uint8_t> PairParts::looked_at(const Need& need, std::optional<size_t> part) const {
  return detector_.allows(part ? with_values(need.cut, detector_.fixed(fixed_inputs_, *part)) : need.cut,
                          detector_.labels);
}

PairParts::Needed PairParts::needed(std::optional<size_t> part, const Expression& also, bool with_own) const {
  if (detector_.off.own.empty()) return {};
  const std::vector<size_t> homes = part ? std::vector{*part} : with_pairs(also);
  Needed needed;
  for (const Need& need : needs_) {
    std::vector<size_t> parts = homes;
    if (need.member != kPrompt && !(need.member && lie_in_one_)) {
      parts.clear();
      for (const auto [other, is_looked_at] : std::views::enumerate(looked_at(need, part)))
        if (is_looked_at) parts.push_back(other);
    }
    if (need.member != kDelayed) needed[0].insert_range(parts);
    if (need.member != kPrompt) needed[1].insert_range(parts);
  }
  if (!with_own && homes.size() == 1) {
    needed[0].erase(homes[0]);
    if (lie_in_one_) needed[1].erase(homes[0]);
  }
  for (std::set<size_t>& parts : needed)
    std::erase_if(parts, [&](size_t each) { return detector_.off.own[each].empty(); });
  return needed;
}

}  // namespace corrow
