#include "search/live_time/table_cuts.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>

#include "base/error.h"
#include "expr/lookup.h"
#include "expr/suggest.h"
#include "search/live_time/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Node;
using expr::NodePtr;
using expr::Op;

[[noreturn]] void refuse_changing_places(const Node& lookup, std::string_view value) {
  lookup.span.refuse(std::format(
      "live time: the table {} has {} at some places at some times, so no one figure is right. Give it a "
      "usual number in each cell, and cut those places or times out instead.",
      expr::quote(lookup.table->name), value));
}

// Whether it is 0, or NaN, wherever `lookup` is 0.
bool vanishes_with(const Expression& part, const Expression& lookup) {
  const Node& node = part.root();
  auto operand = [&](size_t index) { return vanishes_with(Expression(node.operands[index]), lookup); };
  switch (node.op) {
    case Op::kMultiply:
      return operand(0) || operand(1);
    case Op::kPower:
      return node.operands[1]->op == Op::kNumber && node.operands[1]->number.real > 0 && operand(0);
    case Op::kDivide:
    case Op::kNegate:
    case Op::kSqrt:
    case Op::kAbs:
      return operand(0);
    default:
      return node.op == Op::kLookup && node.table == lookup.root().table && part.inputs() == lookup.inputs();
  }
}

// Whether the cells of 0 are other ones for another run or time.
bool has_moving_zeros(const Node& lookup) {
  const expr::Lookup& table = *lookup.table;
  size_t stride = table.values.size();
  for (const auto& [index, operand] : std::views::enumerate(lookup.operands)) {
    const size_t size = std::cmp_less(index, table.keys.size())
                            ? table.keys[index].size()
                            : table.axes[index - table.keys.size()].bins();
    stride /= size;
    if (std::ranges::none_of(Expression(operand).inputs(), is_run_or_time)) continue;
    for (size_t cell = 0; cell < table.values.size(); ++cell) {
      if (cell / stride % size == 0) continue;
      const double one = table.values[cell], before = table.values[cell - stride];
      if ((one == 0) != (before == 0) && !std::isnan(one + before)) return true;
    }
  }
  return false;
}

// Adds tests that all hold wherever `node` is a number.
void add_needs(const NodePtr& node, std::vector<Expression>& needs) {
  if (node->is_condition()) return;
  for (const NodePtr& operand : node->operands)
    if (node->op != Op::kPower || node->operands[1]->number.real != 0) add_needs(operand, needs);
  if (node->op != Op::kLookup) return;
  needs.append_range(within_edges(*node));
  if (!node->table->has_nan) return;
  if (is_about_place_and_time(Expression(node))) refuse_changing_places(*node, "NaN");
  needs.push_back(Expression::of(Op::kIsNan, {Expression(node)}, node->span).negated());
}

bool reads_unshifted(const Expression& cut, std::initializer_list<expr::Subject> subjects) {
  return std::ranges::any_of(cut.inputs(), [&](const expr::Input& input) {
    return input.unshifted && std::ranges::contains(subjects, input.subject);
  });
}

Expression unwritten(const Expression& test) {
  auto node = std::make_shared<Node>(test.root());
  node->implicit = true;
  return Expression(node);
}

Expression spelled_out(const Expression& cut, Level level) {
  const Node& node = cut.root();
  std::vector<Expression> parts;
  if (node.op == Op::kAnd || node.op == Op::kOr || node.op == Op::kNot) {
    for (const NodePtr& operand : node.operands) parts.push_back(spelled_out(Expression(operand), level));
    return Expression::of(node.op, parts, node.span);
  }
  const Node& test = node.op == Op::kBracketed ? *node.operands[0] : node;
  for (const NodePtr& operand : test.operands) add_needs(operand, parts);
  const bool passes_nan = test.op == Op::kNotEqual || test.op == Op::kIsNan;
  std::vector<Expression> open{cut};
  for (const Expression& lookup : tables_that_shut(cut)) {
    if (is_about_place_and_time(lookup)) {
      if (has_moving_zeros(lookup.root())) refuse_changing_places(lookup.root(), "0");
    } else if (level >= kLevel6) {
      open.push_back(
          Expression::of(Op::kNotEqual, {lookup, Expression::of(expr::Number::of(0.0))}, lookup.root().span));
    }
  }
  const Expression passing = open.size() == 1 ? cut : Expression::of(Op::kAnd, open, node.span);
  if (parts.empty()) return passing;
  std::ranges::transform(parts, parts.begin(), unwritten);
  const Expression defined = Expression::of(Op::kAnd, parts, node.span);
  return Expression::of(passes_nan ? Op::kOr : Op::kAnd, {passing, passes_nan ? defined.negated() : defined},
                        node.span);
}

}  // namespace

std::vector<Expression> tables_that_shut(const Expression& test) {
  std::vector<Expression> shutting;
  with_parts_replaced(test, [&](const Expression& lookup) -> std::optional<Expression> {
    const Node& node = lookup.root();
    if (node.op != Op::kLookup || !std::ranges::contains(node.table->values, 0.0)) return std::nullopt;
    // Of a test that reads nothing else, the outcome in each cell is known as it is.
    if (lookup.inputs() == test.inputs()) return lookup;
    const Expression at_zero = with_parts_replaced(test, [&](const Expression& part) {
      return vanishes_with(part, lookup) ? std::optional(Expression::of(expr::Number::of(0.0)))
                                         : std::nullopt;
    });
    if (!expr::can_pass(at_zero)) shutting.push_back(lookup);
    return lookup;
  });
  return shutting;
}

void spell_out_tables(SearchSpec& search, Level level) {
  if (reads_unshifted(search.where, {expr::Subject::kDelayed}) ||
      std::ranges::any_of(search.vetoes, [](const LookSpec& veto) {
        using enum expr::Subject;
        return reads_unshifted(veto.where, {kPrompt, kDelayed, kMember});
      }))
    fail(Fault::kInput,
         "live time: with `shifts`, no `where` can use a member's class, quantity or table that depends on "
         "`time`. "
         "Put that cut in `prompt` or `delayed`.");
  if (search.tables.empty()) return;
  for (Expression* cut : {&search.prompt, &search.delayed, &search.where}) *cut = spelled_out(*cut, level);
}

bool is_about_place_and_time(const Expression& test) {
  const std::vector<expr::Input> inputs = test.inputs();
  auto count = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count_if(inputs, [&](const expr::Input& input) {
      return input.source == expr::Source::kColumn && std::ranges::contains(names, input.name);
    });
  };
  const auto where = count({"x", "y", "z"}), when = count({"run", "time"});
  return where > 0 && when > 0 && where + when == std::ssize(inputs);
}

}  // namespace corrow
