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

bool is_same_lookup(const Expression& part, const Expression& lookup) {
  return part.root().op == Op::kLookup && part.root().table == lookup.root().table &&
         part.inputs() == lookup.inputs();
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
      return is_same_lookup(part, lookup);
  }
}

// Whether no event passes `cut` where `lookup` is 0. What is divided by that is infinite, or NaN.
bool shuts_at_zero(const Expression& cut, const Expression& lookup) {
  const expr::Input quotient = expr::Input::column("#quotient");
  size_t quotients = 0;
  const Expression at_zero =
      with_parts_replaced(cut, [&](const Expression& part) -> std::optional<Expression> {
        if (vanishes_with(part, lookup)) return Expression::of(expr::Number::of(0.0));
        const Node& node = part.root();
        // The links of a chained comparison share one quotient. Any other may have the other sign.
        if (node.op != Op::kDivide || !vanishes_with(Expression(node.operands[1]), lookup) ||
            (quotients != 0 && quotients != node.span.begin + 1U))
          return std::nullopt;
        quotients = node.span.begin + 1U;
        return expression_of(quotient);
      });
  using expr::kInfinity, expr::ValueSet;
  return std::ranges::none_of(
      std::array{ValueSet::between(kInfinity, kInfinity), ValueSet::between(-kInfinity, -kInfinity),
                 ValueSet{.nan = true}},
      [&](const ValueSet& value) { return expr::can_pass(at_zero, {{quotient, value}}); });
}

// Whether no event with an energy of 0 or more passes `cut` where `lookup` is negative.
bool shuts_below_zero(const Expression& cut, const Expression& lookup) {
  const expr::Input value = expr::Input::column("#value");
  expr::Assumptions assumed{{value, expr::ValueSet::between(lookup.root().table->range.low, -0x1p-100)}};
  for (const expr::Input& input : cut.inputs())
    if (input.name == "energy")
      assumed[input] = expr::ValueSet::between(0, std::numeric_limits<float>::max());
  return !expr::can_pass(with_parts_replaced(cut,
                                             [&](const Expression& part) {
                                               return is_same_lookup(part, lookup)
                                                          ? std::optional(expression_of(value))
                                                          : std::nullopt;
                                             }),
                         assumed);
}

// Whether the cells that shut are other ones for another run or time.
bool moves(const ShuttingTable& shutting) {
  const Node& lookup = shutting.lookup.root();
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
      if (shutting.shuts(one) != shutting.shuts(before) && !std::isnan(one + before)) return true;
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

Expression spelled_out(const Expression& cut) {
  const Node& node = cut.root();
  std::vector<Expression> parts;
  if (node.op == Op::kAnd || node.op == Op::kOr || node.op == Op::kNot) {
    for (const NodePtr& operand : node.operands) parts.push_back(spelled_out(Expression(operand)));
    return Expression::of(node.op, parts, node.span);
  }
  const Node& test = node.op == Op::kBracketed ? *node.operands[0] : node;
  for (const NodePtr& operand : test.operands) add_needs(operand, parts);
  const bool passes_nan = test.op == Op::kNotEqual || test.op == Op::kIsNan;
  if (parts.empty()) return cut;
  std::ranges::transform(parts, parts.begin(), unwritten);
  const Expression defined = Expression::of(Op::kAnd, parts, node.span);
  return Expression::of(passes_nan ? Op::kOr : Op::kAnd, {cut, passes_nan ? defined.negated() : defined},
                        node.span);
}

}  // namespace

std::vector<ShuttingTable> tables_that_shut(const Expression& cut) {
  std::vector<Expression> lookups;
  with_parts_replaced(cut, [&](const Expression& part) -> std::optional<Expression> {
    if (part.root().op != Op::kLookup) return std::nullopt;
    if (part.root().table->range.low <= 0 &&
        std::ranges::none_of(lookups, std::bind_front(is_same_lookup, part)))
      lookups.push_back(part);
    return part;
  });
  std::vector<ShuttingTable> shutting;
  for (const Expression& lookup : lookups) {
    const expr::Lookup& table = *lookup.root().table;
    const bool has_zero = std::ranges::contains(table.values, 0.0);
    if (!expr::can_pass(cut) || (has_zero && !shuts_at_zero(cut, lookup))) continue;
    const bool below = table.range.low < 0 && shuts_below_zero(cut, lookup);
    if (has_zero || below) shutting.push_back({lookup, below});
  }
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
  for (Expression* cut : {&search.prompt, &search.delayed, &search.where}) {
    std::vector parts{spelled_out(*cut)};
    for (const ShuttingTable& table : tables_that_shut(*cut)) {
      const Node& lookup = table.lookup.root();
      if (is_about_place_and_time(table.lookup)) {
        if (moves(table)) refuse_changing_places(lookup, table.also_below ? "0 or less" : "0");
      } else if (level >= kLevel6) {
        parts.push_back(Expression::of(table.also_below ? Op::kLessEqual : Op::kEqual,
                                       {table.lookup, Expression::of(expr::Number::of(0.0))}, lookup.span)
                            .negated());
      }
    }
    *cut = parts.size() == 1 ? parts[0] : Expression::of(Op::kAnd, parts, cut->root().span);
  }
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
