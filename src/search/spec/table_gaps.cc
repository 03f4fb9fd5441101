#include "search/spec/table_gaps.h"

#include <algorithm>

#include "base/error.h"
#include "expr/lookup.h"
#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Node;
using expr::NodePtr;
using expr::Op;

// A look-up in whose cells of 0 no event can pass a cut, and perhaps none in its negative ones.
struct ShuttingTable {
  Expression lookup;
  bool also_below = false;
};

bool is_same_lookup(const Expression& part, const Expression& lookup) {
  return part.root().op == Op::kLookup && part.root().table == lookup.root().table &&
         part.inputs() == lookup.inputs();
}

// Whether it is 0, or NaN, wherever `lookup` is 0.
bool vanishes_with(const Expression& part, const Expression& lookup) {
  const Node& node = part.root();
  auto operand = [&](size_t index) { return vanishes_with(Expression(node.operands[index]), lookup); };
  using enum Op;
  switch (node.op) {
    case kMultiply:
      return operand(0) || operand(1);
    case kPower:
      return node.operands[1]->op == kNumber && node.operands[1]->number.real > 0 && operand(0);
    case kDivide:
    case kNegate:
    case kSqrt:
    case kAbs:
      return operand(0);
      // clang-format off
    case kNumber: case kInput: case kAnd: case kOr: case kNot: case kLess: case kLessEqual: case kEqual:
    case kNotEqual: case kLessOrGreater: case kAdd: case kSubtract: case kFloorDivide: case kModulo:
    case kBitAnd: case kBitOr: case kBitNot: case kShiftLeft: case kShiftRight: case kMin: case kMax:
    case kIsNan: case kInt: case kFloor: case kExp: case kLog: case kLog10: case kSin: case kCos:
    case kAsin: case kAcos: case kAtan: case kTanh: case kAtan2: case kWhere: case kLineDistance:
    case kLookup:
      break;
      // clang-format on
  }
  return is_same_lookup(part, lookup);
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

// Adds tests that all hold wherever `node` is a number.
void add_needs(const NodePtr& node, std::vector<Expression>& needs) {
  if (node->is_condition()) return;
  for (const NodePtr& operand : node->operands)
    if (node->op != Op::kPower || node->operands[1]->number.real != 0) add_needs(operand, needs);
  if (node->op != Op::kLookup) return;
  needs.append_range(within_edges(*node));
  if (!node->table->has_nan) return;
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

Expression with_gaps_spelled_out(const Expression& cut) {
  const Node& node = cut.root();
  std::vector<Expression> parts;
  if (node.op == Op::kAnd || node.op == Op::kOr || node.op == Op::kNot) {
    for (const NodePtr& operand : node.operands) parts.push_back(with_gaps_spelled_out(Expression(operand)));
    return Expression::of(node.op, parts, node.span);
  }
  for (const NodePtr& operand : node.operands) add_needs(operand, parts);
  const bool passes_nan = node.op == Op::kNotEqual || node.op == Op::kIsNan;
  if (parts.empty()) return cut;
  std::ranges::transform(parts, parts.begin(), unwritten);
  const Expression defined = Expression::of(Op::kAnd, parts, node.span);
  return Expression::of(passes_nan ? Op::kOr : Op::kAnd, {cut, passes_nan ? defined.negated() : defined},
                        node.span);
}

// A named limit on a table alone may be on the scores of single events, so its cells of 0 shut no time out.
Expression without_named_scores(const Expression& cut, const SearchSpec& search) {
  std::vector<Expression> kept;
  for (const Clause& clause : clauses_of(cut, search.efficiency))
    if (!clause.is_named || !std::ranges::all_of(clause.cut.inputs(), is_run_or_time))
      kept.push_back(clause.cut);
  return Expression::all_of(kept);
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
  for (Expression* cut : {&search.prompt, &search.delayed, &search.where}) {
    std::vector parts{with_gaps_spelled_out(*cut)};
    for (const ShuttingTable& table : tables_that_shut(without_named_scores(*cut, search))) {
      // Written as a test for NaN, it is a gate wherever the table's own NaN is.
      const expr::Span& span = table.lookup.root().span;
      const Expression top = table.also_below ? Expression::of(Op::kSqrt, {table.lookup})
                                              : Expression::of(expr::Number::of(0.0));
      parts.push_back(
          Expression::of(Op::kIsNan, {Expression::of(Op::kDivide, {top, table.lookup})}, span).negated());
    }
    *cut = Expression::all_of(parts);
  }
}

}  // namespace corrow
