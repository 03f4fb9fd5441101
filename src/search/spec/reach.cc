#include "search/spec/reach.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <unordered_set>

#include "expr/lookup.h"
#include "expr/program.h"
#include "search/spec/quality.h"
#include "search/spec/shifts.h"

namespace corrow {
namespace {

using expr::Op;
using expr::Subject;

// Where each subject of an expression can lie, measured from one event.
using Positions = std::map<Subject, Offsets>;

Offsets hull(Offsets a, Offsets b) { return {std::min(a.low, b.low), std::max(a.high, b.high)}; }
Offsets sum(Offsets a, Offsets b) { return {shifted(a.low, b.low), shifted(a.high, b.high)}; }

class Reaches {
 public:
  explicit Reaches(const std::vector<ClassSpec>& classes) {
    for (const ClassSpec& spec : classes) {
      Positions positions = {{Subject::kEvent, {}}, {Subject::kOther, spec.window}};
      Offsets own = hull(of(spec.events, {{Subject::kEvent, {}}}), of(spec.where, positions));
      classes_[spec.name] = hull(own, of(spec.with, {{Subject::kEvent, spec.window}}));
    }
  }

  // Covers the subjects themselves, and whatever decides their classes.
  Offsets of(const expr::Expression& expression, const Positions& positions) const {
    Offsets reach;
    for (const auto& [subject, position] : positions) reach = hull(reach, position);
    if (classes_.empty() || !expression.reads(expr::Source::kClass)) return reach;
    for (const expr::Input& input : expression.inputs())
      if (input.source == expr::Source::kClass)
        reach = hull(reach, sum(positions.at(input.subject), classes_.at(input.name)));
    return reach;
  }

 private:
  std::map<std::string, Offsets> classes_;
};

// Whether `node` looks in `table` for any event but the prompt of a pair.
bool looks_beyond(const expr::NodePtr& node, const expr::Lookup& table) {
  if (node->table.get() == &table)
    return std::ranges::any_of(expr::Expression(node).inputs(),
                               [](const expr::Input& input) { return input.subject != Subject::kPrompt; });
  return std::ranges::any_of(node->operands,
                             [&](const expr::NodePtr& operand) { return looks_beyond(operand, table); });
}

// Stands for `value` where it is taken as a float, and all its digits count.
expr::Expression as_float(const expr::Expression& value, const expr::Span& use) {
  return expr::Expression::of(Op::kMax, {value, expr::Expression::of(expr::Number::of(0.0))}, use);
}

using Terms = std::vector<DigitsNeeded::Term>;

// Adds the quotients and products that the value of `node` is made of. The value passes through sums,
// choices, constant factors and a near's columns. Once it `is_scaled` by a measured factor it passes no sum,
// where it may be a small correction, as in `energy * (1 + time / 1000 d)`.
void add_terms(const expr::NodePtr& node, const SearchSpec& search, Terms& terms, bool is_scaled = false) {
  using enum Op;
  const std::span operands(node->operands);
  if (node->op == kInput && node->input.source == expr::Source::kNear) {
    for (const NearSpec& near : search.near)
      for (const auto* values : {&near.outputs, &near.sums})
        for (const NamedValue& each : *values)
          if (each.name == node->input.name) add_terms(each.value.shared_root(), search, terms, is_scaled);
  } else if (node->op == kDivide || node->op == kMultiply) {
    for (size_t side = 0; side < (node->op == kDivide ? 1 : 2); ++side) {
      const expr::Expression own(operands[side]), factor(operands[1 - side]);
      const bool accepts_rounding = node->op == kMultiply && factor.root().op == kNumber &&
                                    !factor.root().number.integer && factor.root().number.real == 1;
      if (!own.inputs().empty() && !accepts_rounding) terms.push_back({own, expr::Expression(node)});
      const bool varies = !factor.root().is_condition() && !factor.inputs().empty();
      add_terms(operands[side], search, terms, is_scaled || varies);
    }
  } else if (std::ranges::contains(std::array{kNegate, kAbs, kMin, kMax, kWhere}, node->op) ||
             (!is_scaled && (node->op == kAdd || node->op == kSubtract))) {
    for (const expr::NodePtr& operand : operands.subspan(node->op == kWhere ? 1 : 0))
      add_terms(operand, search, terms, is_scaled);
  }
}

// The size of the term's operand where its product and both operands of `node` are of one size, within a
// factor of two, and else 0. Only the last digits are then left. It has no condition, which one event could
// not show.
expr::Expression where_it_cancels(const DigitsNeeded::Term& term, const expr::Node& node) {
  using enum Op;
  using expr::Expression;
  const auto size = [](const Expression& value) { return Expression::of(kAbs, {value}); };
  const auto extreme = [&](Op op) {
    const Expression of_sides =
        Expression::of(op, {size(Expression(node.operands[0])), size(Expression(node.operands[1]))});
    return Expression::of(op, {of_sides, size(term.product.value())});
  };
  const Expression ratio = Expression::of(kDivide, {extreme(kMin), extreme(kMax)});
  const Expression cancels =
      Expression::of(kInt, {Expression::of(kAdd, {ratio, Expression::of(expr::Number::of(0.5))})});
  const Expression most =
      Expression::of(kShiftLeft, {cancels, Expression::of(expr::Number::of(expr::Wide{62}))});
  return Expression::of(kMin, {size(term.operand), most}, term.operand.root().span);
}

// A product with a float is one too.
bool is_quotient(const DigitsNeeded::Term& term) {
  const expr::Node& product = term.product.value().root();
  return product.op == Op::kDivide || std::ranges::any_of(product.operands, [](const expr::NodePtr& each) {
           return each->op == Op::kNumber && !each->number.integer;
         });
}

// A constant or a table's cell is no finer than a quotient of its size.
bool is_measured(const expr::NodePtr& value) {
  return !expr::has_lookup(*value) &&
         std::ranges::any_of(expr::Expression(value).inputs(),
                             [](const expr::Input& input) { return input.name != "run"; });
}

// Last digits are needed for a whole part or a remainder, and to hold two large values against each other.
void add_digits_needed(const expr::Node& node, const SearchSpec& search, std::vector<DigitsNeeded>& digits) {
  using enum Op;
  const bool parts = std::ranges::contains(std::array{kFloor, kInt, kModulo, kFloorDivide}, node.op);
  const bool compares = std::ranges::contains(std::array{kLess, kLessEqual, kEqual, kNotEqual}, node.op);
  if (!parts && !compares && node.op != kAdd && node.op != kSubtract) return;
  std::array<Terms, 2> sides;
  add_terms(node.operands[0], search, sides[0]);
  if (parts) {
    if (!sides[0].empty()) digits.push_back({node.span, std::move(sides[0]), {}});
    return;
  }
  add_terms(node.operands[1], search, sides[1]);
  for (const size_t side : {0, 1})
    for (const DigitsNeeded::Term& term : sides[side])
      if (std::ranges::contains(term.operand.inputs(), "time", &expr::Input::name) && is_quotient(term) &&
          is_measured(node.operands[1 - side]))
        digits.push_back({node.span, {{where_it_cancels(term, node), std::nullopt}}, {}});
  // In a sum, an integer beside a float is a Conversion already.
  for (const size_t side : {0, 1})
    if (compares && !sides[1 - side].empty())
      digits.push_back({node.span, {{expr::Expression(node.operands[side]), std::nullopt}}, sides[1 - side]});
  if (!sides[0].empty() && !sides[1].empty())
    digits.push_back({node.span, std::move(sides[1]), std::move(sides[0])});
}

// Goes through each node once, however many expressions share it.
class Walk {
 public:
  // Whom an expression's bare names are about.
  enum Whose : uint8_t { kAnyEvent, kMember, kPrompt };

  explicit Walk(Needs& needs) : needs_(needs) {}

  // Expressions go in the order of `whose`, and those that are not `evaluated` last.
  void add(const SearchSpec& search, const expr::NodePtr& node, Whose whose, bool evaluated = true,
           bool in_sum = false) {
    if (!seen_.insert(node.get()).second) return;
    if (evaluated && !in_sum && expr::needs_every_digit(node->op)) {
      needs_.sums.emplace_back(node);
      in_sum = true;
    }
    if (evaluated) add_digits_needed(*node, search, needs_.digits);
    for (const expr::NodePtr& operand : node->operands) add(search, operand, whose, evaluated, in_sum);
    if (node->op != Op::kInput) return;
    for (const expr::Input& input : node->input.supplied()) {
      if (input.source != expr::Source::kColumn) continue;
      needs_.columns.insert(input.name);
      if (whose == kPrompt || input.subject == Subject::kPrompt) continue;
      const bool is_around =
          whose == kAnyEvent && (input.subject == Subject::kEvent || input.subject == Subject::kOther);
      (is_around ? needs_.columns_around : needs_.columns_beyond).insert(input.name);
    }
  }

 private:
  Needs& needs_;
  std::unordered_set<const expr::Node*> seen_;
};

// What the search works out for events that need be no members.
std::vector<expr::Expression> around_the_pair(const SearchSpec& search) {
  std::vector<expr::Expression> used;
  for (const LookSpec& veto : search.vetoes) used.insert(used.end(), {veto.events, veto.where});
  for (const ClassSpec& each : search.classes) used.insert(used.end(), {each.events, each.with, each.where});
  for (const NearSpec& near : search.near) {
    used.insert(used.end(), {near.look.events, near.look.where});
    if (near.closeness) used.push_back(*near.closeness);
    for (const NamedValue& each : near.outputs) used.push_back(each.value);
    for (const NamedValue& each : near.sums) used.push_back(as_float(each.value, each.value.root().span));
  }
  return used;
}

// What the search works out for its members, but for what is about its prompt alone.
std::vector<expr::Expression> of_the_pair(const SearchRequest& request, const SearchSpec& search) {
  std::vector used{search.delayed, search.where};
  for (const AxisSpec& axis : request.axes) used.push_back(axis.of);
  if (request.weight) used.push_back(*request.weight);
  if (request.output == SearchOutput::kRows && search.window)
    for (const auto& [name, value] : search.defined)
      if (search.columns.empty() || std::ranges::contains(search.columns, "delayed_" + name))
        used.push_back(value);
  for (const auto& [name, value] : search.defined_of_pair)
    if (request.output == SearchOutput::kRows &&
        (search.columns.empty() || std::ranges::contains(search.columns, name)))
      used.push_back(value);
  return used;
}

Offsets reach_of(const SearchRequest& request, const SearchSpec& search) {
  Reaches reaches(search.classes);
  Offsets delayed = search.window.value_or(Offsets{});
  Positions at = {
      {Subject::kPrompt, {}}, {Subject::kDelayed, delayed}, {Subject::kMember, {0, delayed.high}}};
  Offsets reach = reaches.of(search.prompt, {{Subject::kEvent, {}}});
  reach = hull(reach, reaches.of(search.delayed, {{Subject::kEvent, delayed}}));
  auto add = [&](const expr::Expression& expression) { reach = hull(reach, reaches.of(expression, at)); };
  add(search.where);
  for (const AxisSpec& axis : request.axes) add(axis.of);
  if (request.weight) add(*request.weight);
  if (request.by) add(*request.by);
  for (const NamedValue& defined : search.defined_of_pair) add(defined.value);
  for (const NamedValue& defined : search.defined)
    reach = hull(reach, reaches.of(defined.value, {{Subject::kEvent, {0, delayed.high}}}));

  auto add_look = [&](const LookSpec& look) {
    at[Subject::kEvent] = {at[look.from.anchor].low + look.from.offset,
                           at[look.to.anchor].high + look.to.offset};
    add(look.events);
    add(look.where);
  };
  for (const LookSpec& veto : search.vetoes) add_look(veto);
  for (const NearSpec& near : search.near) {
    add_look(near.look);
    if (near.closeness) add(*near.closeness);
    for (const NamedValue& output : near.outputs) add(output.value);
    for (const NamedValue& sum : near.sums) add(sum.value);
  }
  if (search.shifts) reach.high = shifted(reach.high, search.shifts->all().back());
  return reach;
}

}  // namespace

Needs needs_of(const SearchRequest& request, std::span<const SearchSpec> searches) {
  Needs needs{.table_reaches = std::vector<Offsets>(searches.front().tables.size())};
  Walk walk(needs);
  const std::vector around(std::from_range, searches | std::views::transform(around_the_pair));
  for (const auto& [search, of_others] : std::views::zip(searches, around))
    for (const expr::Expression& each : of_others) walk.add(search, each.shared_root(), Walk::kAnyEvent);
  for (const auto& [search, of_others] : std::views::zip(searches, around)) {
    const Offsets reach = reach_of(request, search);
    needs.reach = hull(needs.reach, reach);
    std::vector<expr::Expression> used = of_the_pair(request, search);
    for (const expr::Expression& each : used) walk.add(search, each.shared_root(), Walk::kMember);
    used.append_range(of_others);
    for (auto [value, own] : std::views::zip(search.tables, needs.table_reaches))
      if (std::ranges::any_of(used, [&](const expr::Expression& each) {
            return looks_beyond(each.shared_root(), *value.root().table);
          }))
        own = hull(own, reach);
    if (search.quality)
      for (const Quality::Column& column : search.quality->columns) needs.columns_around.insert(column.name);
  }
  if (request.by) walk.add(searches.front(), request.by->shared_root(), Walk::kPrompt);
  for (const SearchSpec& search : searches) {
    walk.add(search, search.prompt.shared_root(), Walk::kPrompt);
    if (request.output == SearchOutput::kRows)
      for (const NamedValue& defined : search.defined)
        walk.add(search, defined.value.shared_root(), Walk::kPrompt);
  }
  for (const SearchSpec& search : searches)
    for (const expr::Expression& table : search.tables)
      walk.add(search, table.shared_root(), Walk::kPrompt, /*evaluated=*/false);
  walk.add(searches.front(), request.probes.volume.shared_root(), Walk::kPrompt, /*evaluated=*/false);
  needs.columns_beyond.insert_range(needs.columns_around);
  return needs;
}

}  // namespace corrow
