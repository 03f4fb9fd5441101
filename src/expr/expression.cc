#include "expr/expression.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/error.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

constexpr size_t kShownAround = 60;  // Bytes of a long text that a message shows on each side of a fault.

size_t characters(std::string_view text) {
  return text.size() - std::ranges::count_if(text, continues_character);
}

void add_conjuncts(const NodePtr& node, std::vector<Expression>& conjuncts) {
  if (node->op != Op::kAnd) return conjuncts.push_back(Expression(node));
  for (const NodePtr& operand : node->operands) add_conjuncts(operand, conjuncts);
}

void add_inputs(const Node& node, std::set<Input>& inputs) {
  for (const NodePtr& operand : node.operands) add_inputs(*operand, inputs);
  if (node.op == Op::kInput && !inputs.contains(node.input)) inputs.insert_range(node.input.supplied());
}

NodePtr replace_subject(const Node& node, Subject from, Subject to) {
  auto copy = std::make_shared<Node>(node);
  for (NodePtr& operand : copy->operands) operand = replace_subject(*operand, from, to);
  Input& input = copy->input;
  if (node.op != Op::kInput || input.source == Source::kNear) return copy;
  if (input.subject == from) input.subject = to;
  if (input.from == from && (input.source == Source::kDistance || input.source == Source::kDt))
    input.from = to;
  return copy;
}

NodePtr replace_input(const Node& node, const Input& input, const Number& value) {
  if (node.op == Op::kInput && node.input == input)
    return std::make_shared<Node>(
        Node{.op = Op::kNumber, .number = value, .kind = node.kind, .span = node.span});
  auto copy = std::make_shared<Node>(node);
  for (NodePtr& operand : copy->operands) operand = replace_input(*operand, input, value);
  return copy;
}

NodePtr with_unshifted_times(const Node& node) {
  auto copy = std::make_shared<Node>(node);
  for (NodePtr& operand : copy->operands) operand = with_unshifted_times(*operand);
  copy->input.unshifted = node.input.source == Source::kColumn && node.input.name == "time";
  return copy;
}

NodePtr relax(const NodePtr& node, bool wanted, const std::function<bool(const Expression&)>& keep) {
  if (node->op != Op::kAnd && node->op != Op::kOr && node->op != Op::kNot)
    return keep(Expression(node)) ? node : std::make_shared<Node>(Node{.op = wanted ? Op::kAnd : Op::kOr});
  auto copy = std::make_shared<Node>(*node);
  for (NodePtr& operand : copy->operands) operand = relax(operand, wanted != (node->op == Op::kNot), keep);
  return copy;
}

}  // namespace

bool Node::is_condition() const {
  using enum Op;
  return std::ranges::contains(std::array{kAnd, kOr, kNot, kLess, kLessEqual, kEqual, kNotEqual,
                                          kLessOrGreater, kIsNan, kBracketed},
                               op) ||
         (op == kInput && input.source == Source::kClass);
}

std::vector<Input> Input::supplied() const {
  switch (source) {
    case Source::kR:
      return {column("x", subject), column("y", subject), column("z", subject)};
    case Source::kRho:
      return {column("x", subject), column("y", subject)};
    case Source::kDistance:
      return {column("x", subject), column("y", subject), column("z", subject),
              column("x", from),    column("y", from),    column("z", from)};
    case Source::kDt:
      return {column("time", subject), column("time", from)};
    default:
      return {*this};
  }
}

std::string_view Span::text() const {
  return source ? std::string_view(source->text).substr(begin, end - begin) : std::string_view();
}

void Span::refuse(std::string_view message) const {
  if (!source) fail(Fault::kInput, "{}", message);
  std::string text = source->text;
  std::ranges::replace_if(text, [](unsigned char byte) { return byte < ' '; }, ' ');
  size_t first = begin > kShownAround ? begin - kShownAround : 0;
  size_t last = std::min(text.size(), begin + 2 * kShownAround);
  while (first > 0 && continues_character(text[first])) --first;
  while (last < text.size() && continues_character(text[last])) ++last;

  std::string_view all = text;
  std::string_view cut_before = first > 0 ? "..." : "";
  std::string indent(cut_before.size() + characters(all.substr(first, begin - first)), ' ');
  std::string marks(std::max<size_t>(1, characters(all.substr(begin, std::min<size_t>(end, last) - begin))),
                    '^');
  fail(Fault::kInput, "{}, column {}: {}\n    {}{}{}\n    {}{}", source->place,
       characters(all.substr(0, begin)) + 1, message, cut_before, all.substr(first, last - first),
       last < text.size() ? "..." : "", indent, marks);
}

Expression::Expression() : root_(std::make_shared<Node>()) {}

Expression Expression::of(const Number& number) {
  return Expression(std::make_shared<Node>(Node{.op = Op::kNumber, .number = number}));
}

Expression Expression::of(Op op, const std::vector<Expression>& operands, Span span) {
  auto node = std::make_shared<Node>(Node{.op = op, .span = std::move(span)});
  for (const Expression& operand : operands) {
    node->operands.push_back(operand.root_);
    node->size += operand.root_->size;
    node->depth = std::max(node->depth, operand.root_->depth + 1);
  }
  return Expression(node);
}

Expression Expression::all_of(const std::vector<Expression>& cuts) {
  std::vector<Expression> parts = cuts;
  std::erase_if(parts, std::mem_fn(&Expression::passes_everything));
  return parts.size() == 1 ? parts.front() : of(Op::kAnd, parts);
}

Expression Expression::any_of(const std::vector<Expression>& cuts) {
  auto any = std::make_shared<Node>(Node{.op = Op::kOr});
  for (const Expression& cut : cuts) {
    if (cut.passes_everything() || cuts.size() == 1) return cut;
    any->operands.push_back(cut.root_);
    any->size += cut.root_->size;
    any->depth = std::max(any->depth, cut.root_->depth + 1);
  }
  return Expression(any);
}

std::vector<Expression> Expression::conjuncts() const {
  std::vector<Expression> conjuncts;
  add_conjuncts(root_, conjuncts);
  return conjuncts;
}

std::vector<Input> Expression::inputs() const {
  std::set<Input> inputs;
  add_inputs(*root_, inputs);
  return {inputs.begin(), inputs.end()};
}

bool Expression::uses(Subject subject) const {
  return std::ranges::any_of(inputs(), [&](const Input& input) {
    return input.source != Source::kNear && input.subject == subject;
  });
}

Expression Expression::with_subject(Subject from, Subject to) const {
  return Expression(replace_subject(*root_, from, to));
}

Expression Expression::unshifted() const { return Expression(with_unshifted_times(*root_)); }

Expression Expression::with_value(const Input& input, const Number& value) const {
  return Expression(replace_input(*root_, input, value));
}

Expression Expression::negated() const { return of(Op::kNot, {*this}, root_->span); }

Expression Expression::relaxed(const std::function<bool(const Expression&)>& keep) const {
  return Expression(relax(root_, true, keep));
}

Expression with_parts_replaced(const Expression& whole,
                               const std::function<std::optional<Expression>(const Expression&)>& replace) {
  if (std::optional<Expression> other = replace(whole)) return *std::move(other);
  if (whole.root().op == Op::kBracketed)
    return with_parts_replaced(Expression(whole.root().operands[0]), replace);
  auto copy = std::make_shared<Node>(whole.root());
  for (NodePtr& operand : copy->operands)
    operand = with_parts_replaced(Expression(operand), replace).shared_root();
  return Expression(copy);
}

}  // namespace corrow::expr
