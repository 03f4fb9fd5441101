#include "search/pipeline/one_event.h"

#include <algorithm>
#include <set>

#include "search/pipeline/events.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Node;
using expr::Op;
using expr::Source;
using expr::Subject;

// So many conditions are tried in all their outcomes. Each further one goes with one of them.
constexpr size_t kFreeConditions = 4;

Expression whole(expr::Wide number) { return Expression::of(expr::Number::of(number)); }

bool is_of_several(const Expression& value) {
  std::set<Subject> subjects;
  for (const expr::Input& input : value.inputs()) {
    if (input.source == Source::kNear) return true;
    subjects.insert(input.subject);
  }
  return subjects.size() > 1;
}

// One way in which the events may differ.
class Case {
 public:
  // `outcomes` has a bit for each condition.
  Case(const Plan& plan, unsigned outcomes, bool without_zeros)
      : plan_(plan), outcomes_(outcomes), without_zeros_(without_zeros) {}

  Expression of(const Expression& value) {
    return with_parts_replaced(value, std::bind_front(&Case::replace, this));
  }
  size_t cases() const { return size_t{1} << std::min(conditions_.size(), kFreeConditions); }

 private:
  std::optional<Expression> replace(const Expression& part) {
    const Node& node = part.root();
    if (node.op == Op::kNot) return std::nullopt;
    if (is_condition(part)) {
      ++conditions_met_;
      return whole(outcome(part) ? 1 : 0);
    }
    if (node.op == Op::kInput) return of_input(node);
    if (!without_zeros_ || (node.op != Op::kMultiply && node.op != Op::kFloorDivide)) return std::nullopt;
    return Expression::of(node.op, {factor(node.operands[0]), factor(node.operands[1])}, node.span);
  }

  bool is_condition(const Expression& part) const {
    const Node& node = part.root();
    if (node.op != Op::kInput || node.input.source != Source::kColumn)
      return node.is_condition() && !part.inputs().empty();
    const size_t column = index_of(plan_.schema(), node.input.name);
    return column < plan_.schema().size() && plan_.schema()[column].type == Type::kBool;
  }

  // A comparison and its opposite go together, so that a choice between two times is always one of them.
  bool outcome(const Expression& condition) {
    const Node& node = condition.root();
    if (node.op == Op::kNotEqual || node.op == Op::kLessOrGreater)
      return !outcome(
          Expression::of(Op::kEqual, {Expression(node.operands[0]), Expression(node.operands[1])}));
    if (node.op == Op::kLessEqual)
      return !outcome(
          Expression::of(Op::kLess, {Expression(node.operands[1]), Expression(node.operands[0])}));
    auto known = std::ranges::find_if(conditions_, std::bind_front(is_same, condition));
    if (known == conditions_.end()) known = conditions_.insert(known, condition);
    return (outcomes_ >> (known - conditions_.begin()) % kFreeConditions & 1) != 0;
  }

  Expression factor(const expr::NodePtr& node) {
    const size_t before = conditions_met_;
    Expression value = of(Expression(node));
    if (conditions_met_ > before || !is_of_several(Expression(node))) return value;
    return Expression::of(Op::kAdd, {value, Expression::of(Op::kEqual, {value, whole(0)})});
  }

  Expression of_input(Node own) {
    if (own.input.source == Source::kDt) return whole(0);
    if (own.input.source != Source::kNear) {
      own.input.subject = own.input.from = Subject::kEvent;
      return Expression(std::make_shared<Node>(std::move(own)));
    }
    for (const NearSpec& near : plan_.search().near)
      for (const NamedValue& output : near.outputs)
        if (output.name == own.input.name) return of(output.value);
    return whole(0);  // A count.
  }

  const Plan& plan_;
  const unsigned outcomes_;
  const bool without_zeros_;  // Whether a factor of several events is 1 where it would be 0.
  std::vector<Expression> conditions_;
  size_t conditions_met_ = 0;
};

}  // namespace

std::vector<Expression> as_of_one_event(const Expression& integer, const Plan& plan) {
  if (!is_of_several(integer)) {
    const std::vector<expr::Input> inputs = integer.inputs();
    return {inputs.empty() ? integer : integer.with_subject(inputs.front().subject, Subject::kEvent)};
  }
  std::vector<Expression> values;
  for (const bool without_zeros : {false, true}) {
    for (size_t outcomes = 0, cases = 1; outcomes < cases; ++outcomes) {
      Case each(plan, outcomes, without_zeros);
      values.push_back(each.of(integer));
      cases = each.cases();
    }
  }
  return values;
}

}  // namespace corrow
