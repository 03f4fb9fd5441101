#include "expr/lookup.h"

#include <cmath>
#include <ranges>

namespace corrow::expr {

Lookup::Lookup(std::string its_name, std::vector<Keys> its_keys, std::vector<Edges> its_axes,
               std::vector<double> its_values, std::vector<bool> its_listed)
    : name(std::move(its_name)),
      keys(std::move(its_keys)),
      axes(std::move(its_axes)),
      values(std::move(its_values)),
      listed(std::move(its_listed)) {
  for (const auto [cell, value] : std::views::enumerate(values)) {
    has_nan |= std::isnan(value) && (listed.empty() || listed[cell / (values.size() / listed.size())]);
    range = {std::min(range.low, value), std::max(range.high, value)};
  }
}

Expression look_up(std::shared_ptr<const Lookup> table, const std::vector<Expression>& place, Span span) {
  Node node = Expression::of(Op::kLookup, place, std::move(span)).root();
  node.table = std::move(table);
  return Expression(std::make_shared<Node>(std::move(node)));
}

Expression lacks_keys(const Node& lookup, size_t sure) {
  const Lookup& table = *lookup.table;
  std::vector<Expression> place;
  std::vector<Expression> beyond;  // These need no look-up, and the bounds of whole blocks can settle them.
  bool has_holes = std::ranges::contains(table.listed, false);
  size_t combinations = 1;
  for (const Keys& keys : table.keys) {
    const Expression key = place.emplace_back(lookup.operands[place.size()]);
    combinations *= keys.size();
    if (place.size() - 1 == sure) continue;
    beyond.push_back(Expression::of(Op::kLess, {key, Expression::of(Number::of(Wide{keys.first.front()}))}));
    beyond.push_back(Expression::of(Op::kLess, {Expression::of(Number::of(Wide{keys.last.back()})), key}));
    for (size_t index = 1; index < keys.size(); ++index)
      has_holes |= keys.first[index] - 1 > keys.last[index - 1];
  }
  if (!has_holes) return Expression::any_of(beyond);
  std::vector<double> marks(combinations, 1);
  for (const auto [index, is_listed] : std::views::enumerate(table.listed))
    marks[index] = is_listed ? 1 : NAN;
  const auto marked =
      std::make_shared<Lookup>(table.name, table.keys, std::vector<Edges>(), std::move(marks));
  return Expression::of(Op::kIsNan, {look_up(marked, place, lookup.span)}, lookup.span);
}

bool has_lookup(const Node& node) {
  return node.op == Op::kLookup ||
         std::ranges::any_of(node.operands, [](const NodePtr& operand) { return has_lookup(*operand); });
}

std::vector<Expression> within_edges(const Node& lookup) {
  std::vector<Expression> tests;
  for (const auto& [edges, operand] :
       std::views::zip(lookup.table->axes, lookup.operands | std::views::drop(lookup.table->keys.size()))) {
    const Expression value(operand);
    tests.push_back(Expression::of(Op::kLessEqual, {Expression::of(edges[0]), value}, lookup.span));
    tests.push_back(Expression::of(Op::kLess, {value, Expression::of(edges[edges.bins()])}, lookup.span));
  }
  return tests;
}

}  // namespace corrow::expr
