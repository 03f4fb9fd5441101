#include "search/live_time/cut_parts.h"

#include <algorithm>

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Node;
using expr::Op;
using expr::Source;

void add_clauses(const Expression& cut, bool outcome, std::vector<Expression>& clauses) {
  const Op op = cut.root().op;
  if (op != Op::kNot && op != (outcome ? Op::kAnd : Op::kOr))
    return clauses.push_back(outcome ? cut : cut.negated());
  for (const expr::NodePtr& operand : cut.root().operands)
    add_clauses(Expression(operand), outcome != (op == Op::kNot), clauses);
}

// Whether the two are the same value, each of its own member.
bool mirror(const Node& one, const Node& other) {
  return one.op == other.op && one.table == other.table && one.number.real == other.number.real &&
         one.input.source == other.input.source && one.input.name == other.input.name &&
         (one.op != Op::kInput || one.input.subject != other.input.subject) &&
         std::ranges::equal(one.operands, other.operands,
                            [](const expr::NodePtr& a, const expr::NodePtr& b) { return mirror(*a, *b); });
}

// Whether its two operands say where each member lies, in the same way.
bool relates_places(const Expression& part) {
  const Node& node = part.root();
  if (node.operands.size() != 2 || !mirror(*node.operands[0], *node.operands[1])) return false;
  const Expression one(node.operands[0]);
  return one.uses(expr::Subject::kPrompt) != one.uses(expr::Subject::kDelayed) &&
         std::ranges::any_of(one.inputs(), is_position);
}

}  // namespace

bool is_position(const Input& input) {
  return input.source == Source::kColumn && (input.name == "x" || input.name == "y" || input.name == "z");
}

bool is_run_or_time(const Input& input) {
  return input.source == Source::kColumn && (input.name == "run" || input.name == "time");
}

bool is_measured(const Input& input) {
  return is_position(input) || (input.source == Source::kColumn && input.name == "energy");
}

bool is_users_column(const Input& input) {
  return input.source == Source::kColumn && expr::column_kind(input.name).unknown;
}

Expression expression_of(const Input& input) {
  return Expression(std::make_shared<Node>(Node{.op = Op::kInput, .input = input}));
}

std::vector<Expression> clauses_of(const Expression& cut) {
  std::vector<Expression> clauses;
  add_clauses(cut, true, clauses);
  return clauses;
}

std::vector<Expression> tests_in(const Expression& cut) {
  std::vector<Expression> tests;
  cut.relaxed([&](const Expression& test) {
    tests.push_back(test);
    return true;
  });
  return tests;
}

Expression own_cut(const Expression& cut, expr::Subject member) {
  return cut
      .relaxed([&](const Expression& test) {
        return std::ranges::all_of(test.inputs(), [&](const Input& input) {
          return input.source == Source::kColumn && input.subject == member;
        });
      })
      .with_subject(member, expr::Subject::kEvent);
}

bool depends_on_when(const Expression& test) {
  std::vector<Input> inputs = test.inputs();
  std::erase_if(inputs, std::not_fn(is_run_or_time));
  return std::ranges::contains(inputs, "run", &Input::name) || inputs.size() == 1;
}

bool reads_place(const Expression& part) {
  return std::ranges::any_of(at_one_point(part).inputs(), is_position);
}

Expression at_one_point(const Expression& whole, double gap) {
  return with_parts_replaced(whole, [&](const Expression& part) -> std::optional<Expression> {
    const Node& node = part.root();
    if ((node.op == Op::kInput && node.input.source == Source::kDistance) ||
        (node.op == Op::kSubtract && relates_places(part)))
      return Expression::of(expr::Number::of(gap));
    // Which member lies higher is left open.
    if ((node.op == Op::kLess || node.op == Op::kLessEqual) && relates_places(part))
      return Expression::of(Op::kLess,
                            {expression_of(Input::column("#order")), Expression::of(expr::Number::of(0.0))});
    return std::nullopt;
  });
}

}  // namespace corrow
