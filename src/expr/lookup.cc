#include "expr/lookup.h"

#include <cmath>
#include <ranges>

namespace corrow::expr {
namespace {

Expression between(const Expression& value, Wide first, Wide last) {
  return Expression::all_of({Expression::of(Op::kLessEqual, {Expression::of(Number::of(first)), value}),
                             Expression::of(Op::kLessEqual, {value, Expression::of(Number::of(last))})});
}

}  // namespace

Lookup::Lookup(std::string its_name, std::vector<Keys> its_keys, std::vector<Edges> its_axes, Cells cells,
               std::vector<bool> its_listed)
    : name(std::move(its_name)),
      keys(std::move(its_keys)),
      axes(std::move(its_axes)),
      values(std::move(cells.real)),
      whole(std::move(cells.whole)),
      listed(std::move(its_listed)) {
  for (const auto [cell, value] : std::views::enumerate(values)) {
    has_nan |= std::isnan(value) && (listed.empty() || listed[cell / (values.size() / listed.size())]);
    range = {std::min(range.low, value), std::max(range.high, value)};
  }
  if (whole.empty()) return;
  whole_range = std::ranges::minmax(whole);
  if (std::abs(range.low) >= kExactInFloat) range.low = std::nextafter(range.low, -kInfinity);
  if (std::abs(range.high) >= kExactInFloat) range.high = std::nextafter(range.high, kInfinity);
}

Expression look_up(std::shared_ptr<const Lookup> table, const std::vector<Expression>& place, Span span) {
  Node node = Expression::of(Op::kLookup, place, std::move(span)).root();
  node.table = std::move(table);
  return Expression(std::make_shared<Node>(std::move(node)));
}

Expression lacks_keys(const Node& lookup, size_t sure) {
  // A segment's bounds can settle plain limits, where a look-up must read every event.
  constexpr size_t kMostHoles = 64;
  const Lookup& table = *lookup.table;
  std::vector<Expression> place;
  std::vector<Expression> holes;
  size_t combinations = 1;
  for (const Keys& keys : table.keys) {
    const Expression key = place.emplace_back(lookup.operands[place.size()]);
    combinations *= keys.size();
    if (place.size() - 1 == sure) continue;
    holes.push_back(between(key, keys.first.front(), keys.last.back()).negated());
    for (size_t index = 1; index < keys.size() && holes.size() <= kMostHoles; ++index)
      if (keys.first[index] - 1 > keys.last[index - 1])
        holes.push_back(between(key, keys.last[index - 1] + 1, keys.first[index] - 1));
  }
  // Each hole runs as far along the first key as it can.
  const size_t stride = combinations / table.keys.front().size();
  for (size_t first = 0; first < table.listed.size() && holes.size() <= kMostHoles; ++first) {
    if (table.listed[first] || (first >= stride && !table.listed[first - stride])) continue;
    size_t last = first;
    while (last + stride < combinations && !table.listed[last + stride]) last += stride;
    std::vector<Expression> limits;
    for (size_t key = place.size(), step = 1; key-- > 0; step *= table.keys[key].size()) {
      const Keys& keys = table.keys[key];
      limits.push_back(
          between(place[key], keys.first[first / step % keys.size()], keys.last[last / step % keys.size()]));
    }
    holes.push_back(Expression::all_of(limits));
  }
  if (Expression any = Expression::any_of(holes); holes.size() <= kMostHoles && any.root().size <= kMaxNodes)
    return any;
  std::vector<double> marks(combinations, 1);
  for (const auto [index, is_listed] : std::views::enumerate(table.listed))
    marks[index] = is_listed ? 1 : NAN;
  const auto marked =
      std::make_shared<Lookup>(table.name, table.keys, std::vector<Edges>(), Cells{std::move(marks)});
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
