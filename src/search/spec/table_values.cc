#include "search/spec/table_values.h"

#include <algorithm>
#include <cmath>
#include <format>

#include "expr/estimate.h"
#include "expr/lookup.h"
#include "search/spec/cut_parts.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Assumptions, expr::Expression, expr::Input, expr::kInfinity, expr::Node, expr::Op, expr::ValueSet;

// Each has three cases. A cut with more may pass.
constexpr int kMostInfinities = 6;

Expression with_stand_in(const Expression& cut, const Expression& value, const Expression& stand_in) {
  return with_parts_replaced(cut, [&](const Expression& part) {
    return part.root().op == value.root().op && is_same(part, value) ? std::optional(stand_in) : std::nullopt;
  });
}

bool is_never_finite(const Node& node, const Assumptions& known) {
  auto has_size = [&](const expr::NodePtr& operand, double size) {
    const auto [low, high] = expr::estimate(*operand, known).range;
    return low == high && std::abs(low) == size;
  };
  if (node.op == Op::kDivide) return has_size(node.operands[1], 0);
  return node.op == Op::kMultiply &&
         (has_size(node.operands[0], kInfinity) || has_size(node.operands[1], kInfinity));
}

// One range can't hold both infinities without all the numbers between, so each is tried in turn.
bool may_pass_in_some_case(const Expression& cut, Assumptions known, int cases_left) {
  if (!expr::can_pass(cut, known)) return false;
  std::optional<Expression> infinite;
  with_parts_replaced(cut, [&](const Expression& part) {
    if (!infinite && is_never_finite(part.root(), known)) infinite = part;
    return infinite ? std::optional(part) : std::nullopt;
  });
  if (!infinite || cases_left == 0) return true;
  const Input stand_in = Input::column(std::format("#infinite {}", cases_left));
  const Expression rest = with_stand_in(cut, *infinite, expression_of(stand_in));
  return std::ranges::any_of(std::array{ValueSet::between(kInfinity, kInfinity),
                                        ValueSet::between(-kInfinity, -kInfinity), ValueSet{.nan = true}},
                             [&](const ValueSet& value) {
                               known[stand_in] = value;
                               return may_pass_in_some_case(rest, known, cases_left - 1);
                             });
}

Expression unwritten(const Expression& test) {
  auto node = std::make_shared<Node>(test.root());
  node->implicit = true;
  return Expression(node);
}

// For each key or bin of one of a table's operands, whether a value in `range` may lie there.
std::vector<bool> cells_reached(const expr::Lookup& table, size_t operand, expr::Range range) {
  std::vector<bool> reached;
  auto add = [&](auto first, auto last) {
    reached.push_back(static_cast<double>(first) <= range.high && range.low <= static_cast<double>(last));
  };
  if (operand < table.keys.size())
    for (const auto [first, last] : std::views::zip(table.keys[operand].first, table.keys[operand].last))
      add(first, last);
  else
    for (const auto [first, last] : table.axes[operand - table.keys.size()].real | std::views::pairwise)
      add(first, last);
  return reached;
}

Expression any_cell_of(const Expression& lookup, const Input& free, const Assumptions& known) {
  const expr::Lookup& table = *lookup.root().table;
  std::vector<Expression> place;  // These three are of the table by the other operands alone.
  std::vector<expr::Keys> keys;
  std::vector<expr::Edges> axes;
  constexpr size_t kUnreached = SIZE_MAX;
  std::vector<size_t> targets{0};  // For each cell, its cell in that table.
  size_t cells = 1;
  for (size_t index = 0; const expr::NodePtr& operand : lookup.root().operands) {
    const bool stays = std::ranges::all_of(Expression(operand).inputs(), is_run_or_time);
    const std::vector<bool> reached =
        cells_reached(table, index, stays ? expr::Range{} : expr::estimate(*operand, known).range);
    for (const size_t target : std::exchange(targets, {}))
      for (size_t own = 0; own < reached.size(); ++own)
        targets.push_back(target == kUnreached || !reached[own] ? kUnreached
                          : stays                               ? target * reached.size() + own
                                                                : target);
    if (stays) {
      place.emplace_back(operand);
      cells *= reached.size();
      if (index < table.keys.size())
        keys.push_back(table.keys[index]);
      else
        axes.push_back(table.axes[index - table.keys.size()]);
    }
    ++index;
  }
  if (place.empty() || place.size() == lookup.root().operands.size()) return lookup;
  auto extreme = [&](double (*of_two)(double, double)) {
    expr::Cells values{std::vector<double>(cells, NAN)};
    for (const auto [target, value] : std::views::zip(targets, table.values))
      if (target != kUnreached) values.real[target] = of_two(values.real[target], value);
    return look_up(std::make_shared<expr::Lookup>(table.name, keys, axes, std::move(values)), place, {});
  };
  return Expression::of(
      Op::kMin, {Expression::of(Op::kMax, {expression_of(free), extreme(std::fmin)}), extreme(std::fmax)});
}

}  // namespace

std::vector<Expression> lookups_in(const Expression& whole) {
  std::vector<Expression> lookups;
  with_parts_replaced(whole, [&](const Expression& part) -> std::optional<Expression> {
    if (part.root().op != Op::kLookup) return std::nullopt;
    if (std::ranges::none_of(lookups, std::bind_front(is_same, part))) lookups.push_back(part);
    return part;
  });
  return lookups;
}

bool may_pass(const Expression& cut, const Assumptions& known) {
  return may_pass_in_some_case(cut, known, kMostInfinities);
}

Expression with_tables_spelled_out(const Expression& cut) {
  const Input cell = Input::column("#cell");
  std::vector all{cut};
  for (const Expression& lookup : lookups_in(cut)) {
    const Expression rest = with_stand_in(cut, lookup, expression_of(cell));
    const expr::Span& span = lookup.root().span;
    if (!may_pass(rest, {{cell, {.nan = true}}})) {
      all.append_range(within_edges(lookup.root()) | std::views::transform(unwritten));
      all.push_back(Expression::of(Op::kIsNan, {lookup}, span).negated());
    }
    if (!may_pass(rest, {{cell, ValueSet::between(0, 0)}}))
      all.push_back(Expression::of(Op::kNotEqual, {lookup, Expression::of(expr::Number::of(0.0))}, span));
  }
  return Expression::all_of(all);
}

Expression with_maps_open(const Expression& cut, const Assumptions& known) {
  Expression open = cut;
  for (size_t maps = 0; const Expression& lookup : lookups_in(cut))
    open = with_stand_in(open, lookup,
                         any_cell_of(lookup, Input::column(std::format("#map {}", maps++)), known));
  return open;
}

}  // namespace corrow
