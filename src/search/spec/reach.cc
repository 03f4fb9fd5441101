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

// Goes through each node once, however many expressions share it.
class Walk {
 public:
  explicit Walk(Needs& needs) : needs_(needs) {}

  // Those that are `beyond` the prompt go first, and those without `sums` last.
  void add(const expr::NodePtr& node, bool beyond, bool sums) {
    if (!seen_.insert(node.get()).second) return;
    if (sums && expr::needs_every_digit(node->op)) {
      needs_.sums.emplace_back(node);
      sums = false;
    }
    for (const expr::NodePtr& operand : node->operands) add(operand, beyond, sums);
    if (node->op != expr::Op::kInput) return;
    for (const expr::Input& input : node->input.supplied()) {
      if (input.source != expr::Source::kColumn) continue;
      needs_.columns.insert(input.name);
      if (beyond && input.subject != Subject::kPrompt) needs_.columns_beyond.insert(input.name);
    }
  }

 private:
  Needs& needs_;
  std::unordered_set<const expr::Node*> seen_;
};

// All that the search works out, but for what is about its prompt alone.
std::vector<expr::Expression> beyond_the_prompt(const SearchRequest& request, const SearchSpec& search) {
  std::vector used{search.delayed, search.where};
  for (const LookSpec& veto : search.vetoes) used.insert(used.end(), {veto.events, veto.where});
  for (const ClassSpec& each : search.classes) used.insert(used.end(), {each.events, each.with, each.where});
  for (const NearSpec& near : search.near) {
    used.insert(used.end(), {near.look.events, near.look.where});
    if (near.closeness) used.push_back(*near.closeness);
    for (const auto* values : {&near.outputs, &near.sums})
      for (const NamedValue& each : *values) used.push_back(each.value);
  }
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
  for (const SearchSpec& search : searches) {
    const Offsets reach = reach_of(request, search);
    needs.reach = hull(needs.reach, reach);
    const std::vector<expr::Expression> used = beyond_the_prompt(request, search);
    for (const expr::Expression& each : used) walk.add(each.shared_root(), true, true);
    for (auto [value, own] : std::views::zip(search.tables, needs.table_reaches))
      if (std::ranges::any_of(used, [&](const expr::Expression& each) {
            return looks_beyond(each.shared_root(), *value.root().table);
          }))
        own = hull(own, reach);
    if (search.quality)
      for (const Quality::Column& column : search.quality->columns) needs.columns_beyond.insert(column.name);
  }
  if (request.by) walk.add(request.by->shared_root(), false, true);
  for (const SearchSpec& search : searches) {
    walk.add(search.prompt.shared_root(), false, true);
    if (request.output == SearchOutput::kRows)
      for (const NamedValue& defined : search.defined) walk.add(defined.value.shared_root(), false, true);
  }
  for (const SearchSpec& search : searches)
    for (const expr::Expression& table : search.tables) walk.add(table.shared_root(), false, false);
  walk.add(request.probes.volume.shared_root(), false, false);
  return needs;
}

}  // namespace corrow
