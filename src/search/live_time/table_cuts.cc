#include "search/live_time/table_cuts.h"

#include <algorithm>
#include <format>

#include "base/error.h"
#include "expr/lookup.h"
#include "expr/suggest.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Node;
using expr::NodePtr;
using expr::Op;

// Adds tests that all hold wherever `node` is a number.
void add_needs(const NodePtr& node, std::vector<Expression>& needs) {
  if (node->is_condition()) return;
  for (const NodePtr& operand : node->operands)
    if (node->op != Op::kPower || node->operands[1]->number.real != 0) add_needs(operand, needs);
  if (node->op != Op::kLookup) return;
  needs.append_range(within_edges(*node));
  if (!node->table->has_nan) return;
  if (is_about_place_and_time(Expression(node)))
    node->span.refuse(std::format(
        "live time: the table {} has NaN at some places at some times, so no one figure is right. Give it a "
        "number in each cell, and cut those places or times out instead.",
        expr::quote(node->table->name)));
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
  if (parts.empty()) return cut;
  std::ranges::transform(parts, parts.begin(), unwritten);
  const Expression defined = Expression::of(Op::kAnd, parts, node.span);
  const bool passes_nan = test.op == Op::kNotEqual || test.op == Op::kIsNan;
  return Expression::of(passes_nan ? Op::kOr : Op::kAnd, {cut, passes_nan ? defined.negated() : defined},
                        node.span);
}

}  // namespace

void spell_out_tables(SearchSpec& search) {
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
  for (Expression* cut : {&search.prompt, &search.delayed, &search.where}) *cut = spelled_out(*cut);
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
