#include "expr/lookup.h"

#include <cmath>
#include <ranges>

namespace corrow::expr {

Lookup::Lookup(std::string its_name, std::vector<uint32_t> its_runs, std::vector<Edges> its_axes,
               std::vector<double> its_values)
    : name(std::move(its_name)),
      runs(std::move(its_runs)),
      axes(std::move(its_axes)),
      values(std::move(its_values)) {
  for (double value : values) {
    has_nan |= std::isnan(value);
    range = {std::min(range.low, value), std::max(range.high, value)};
  }
}

Expression look_up(std::shared_ptr<const Lookup> table, const std::vector<Expression>& place, Span span) {
  Node node = Expression::of(Op::kLookup, place, std::move(span)).root();
  node.table = std::move(table);
  return Expression(std::make_shared<Node>(std::move(node)));
}

bool has_lookup(const Node& node) {
  return node.op == Op::kLookup ||
         std::ranges::any_of(node.operands, [](const NodePtr& operand) { return has_lookup(*operand); });
}

std::vector<Expression> within_edges(const Node& lookup) {
  std::vector<Expression> tests;
  for (const auto& [edges, operand] : std::views::zip(lookup.table->axes, lookup.operands)) {
    const Expression value(operand);
    tests.push_back(Expression::of(Op::kLessEqual, {Expression::of(edges[0]), value}, lookup.span));
    tests.push_back(Expression::of(Op::kLess, {value, Expression::of(edges[edges.bins()])}, lookup.span));
  }
  return tests;
}

}  // namespace corrow::expr
