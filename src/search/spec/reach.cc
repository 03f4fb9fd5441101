#include "search/spec/reach.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <unordered_set>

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

// Adds what `/` divides in `node`, through sums and constant factors.
void add_dividends(const expr::Node& node, std::vector<expr::NodePtr>& dividends) {
  const auto is_number = [](const expr::NodePtr& operand) { return operand->op == Op::kNumber; };
  if (node.op == Op::kDivide && !is_number(node.operands[0])) dividends.push_back(node.operands[0]);
  const bool scales = (node.op == Op::kDivide && is_number(node.operands[1])) ||
                      (node.op == Op::kMultiply && std::ranges::any_of(node.operands, is_number));
  if (scales || node.op == Op::kAdd || node.op == Op::kSubtract || node.op == Op::kNegate)
    for (const expr::NodePtr& operand : node.operands) add_dividends(*operand, dividends);
}

// A quotient is a float, and lacks the last digits of a large dividend. These are the dividends whose last
// digits `node` needs: it takes a quotient's whole part or remainder, or holds two quotients against each
// other.
std::vector<expr::NodePtr> dividends_needed_whole(const expr::Node& node) {
  using enum Op;
  std::vector<expr::NodePtr> dividends;
  const bool parts = std::ranges::contains(std::array{kFloor, kInt, kModulo, kFloorDivide}, node.op);
  if (parts ||
      std::ranges::contains(std::array{kAdd, kSubtract, kLess, kLessEqual, kEqual, kNotEqual}, node.op))
    add_dividends(*node.operands[0], dividends);
  const size_t of_left = dividends.size();
  if (parts || of_left == 0) return dividends;
  add_dividends(*node.operands[1], dividends);
  if (dividends.size() == of_left) dividends.clear();
  return dividends;
}

// Goes through each node once, however many expressions share it.
class Walk {
 public:
  // Whom an expression's bare names are about.
  enum Whose : uint8_t { kAnyEvent, kMember, kPrompt };

  explicit Walk(Needs& needs) : needs_(needs) {}

  // Expressions go in the order of `whose`, and those that are not `evaluated` last.
  void add(const expr::NodePtr& node, Whose whose, bool evaluated = true, bool in_sum = false) {
    if (!seen_.insert(node.get()).second) return;
    if (evaluated && !in_sum && expr::needs_every_digit(node->op)) {
      needs_.sums.emplace_back(node);
      in_sum = true;
    }
    for (const expr::NodePtr& dividend : dividends_needed_whole(*node))
      if (evaluated && dividends_.insert(dividend.get()).second)
        needs_.sums.push_back(as_float(expr::Expression(dividend), node->span));
    for (const expr::NodePtr& operand : node->operands) add(operand, whose, evaluated, in_sum);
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
  std::unordered_set<const expr::Node*> dividends_;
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
  for (const expr::Expression& each : around | std::views::join)
    walk.add(each.shared_root(), Walk::kAnyEvent);
  for (const auto& [search, of_others] : std::views::zip(searches, around)) {
    const Offsets reach = reach_of(request, search);
    needs.reach = hull(needs.reach, reach);
    std::vector<expr::Expression> used = of_the_pair(request, search);
    for (const expr::Expression& each : used) walk.add(each.shared_root(), Walk::kMember);
    used.append_range(of_others);
    for (auto [value, own] : std::views::zip(search.tables, needs.table_reaches))
      if (std::ranges::any_of(used, [&](const expr::Expression& each) {
            return looks_beyond(each.shared_root(), *value.root().table);
          }))
        own = hull(own, reach);
    if (search.quality)
      for (const Quality::Column& column : search.quality->columns) needs.columns_around.insert(column.name);
  }
  if (request.by) walk.add(request.by->shared_root(), Walk::kPrompt);
  for (const SearchSpec& search : searches) {
    walk.add(search.prompt.shared_root(), Walk::kPrompt);
    if (request.output == SearchOutput::kRows)
      for (const NamedValue& defined : search.defined) walk.add(defined.value.shared_root(), Walk::kPrompt);
  }
  for (const SearchSpec& search : searches)
    for (const expr::Expression& table : search.tables)
      walk.add(table.shared_root(), Walk::kPrompt, /*evaluated=*/false);
  walk.add(request.probes.volume.shared_root(), Walk::kPrompt, /*evaluated=*/false);
  needs.columns_beyond.insert_range(needs.columns_around);
  return needs;
}

}  // namespace corrow
