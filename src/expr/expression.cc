#include "expr/expression.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/steps.h"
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

// Each once.
void add_written_inputs(const Node& node, absl::InlinedVector<const Input*, 32>& inputs) {
  take_steps();
  for (const NodePtr& operand : node.operands) add_written_inputs(*operand, inputs);
  if (node.op != Op::kInput) return;
  auto* const place =
      std::ranges::lower_bound(inputs, node.input, {}, [](auto* each) -> auto& { return *each; });
  if (place == inputs.end() || **place != node.input) inputs.insert(place, &node.input);
}

bool has_two_subjects(const Input& input) {
  return input.source == Source::kDistance || input.source == Source::kDt;
}

bool is_about(const Input& input, Subject subject) {
  return input.source != Source::kNear &&
         (input.subject == subject || (input.from == subject && has_two_subjects(input)));
}

template <class Test>
bool has_input(const Node& node, const Test& test) {
  take_steps();
  if (node.op == Op::kInput) return test(node.input);
  return std::ranges::any_of(node.operands,
                             [&](const NodePtr& operand) { return has_input(*operand, test); });
}

// It is `node` itself if `change` changes none.
template <class Change>
NodePtr with_operands(const NodePtr& node, const Change& change) {
  take_steps(1 + node->operands.size());
  std::shared_ptr<Node> copy;
  for (size_t index = 0; index < node->operands.size(); ++index) {
    NodePtr changed = change(node->operands[index]);
    if (changed == node->operands[index]) continue;
    if (!copy) copy = std::make_shared<Node>(*node);
    copy->operands[index] = std::move(changed);
  }
  return copy ? copy : node;
}

template <class Test, class Change>
NodePtr with_inputs(const NodePtr& node, const Test& test, const Change& change) {
  if (node->op != Op::kInput)
    return with_operands(node, [&](const NodePtr& operand) { return with_inputs(operand, test, change); });
  if (!test(node->input)) return node;
  auto copy = std::make_shared<Node>(*node);
  change(*copy);
  return copy;
}

NodePtr relax(const NodePtr& node, bool wanted, const std::function<bool(const Expression&)>& keep) {
  if (node->op != Op::kAnd && node->op != Op::kOr && node->op != Op::kNot)
    return keep(Expression(node)) ? node : std::make_shared<Node>(Node{.op = wanted ? Op::kAnd : Op::kOr});
  return with_operands(
      node, [&](const NodePtr& operand) { return relax(operand, wanted != (node->op == Op::kNot), keep); });
}

}  // namespace

bool Node::is_condition() const {
  using enum Op;
  return std::ranges::contains(
             std::array{kAnd, kOr, kNot, kLess, kLessEqual, kEqual, kNotEqual, kLessOrGreater, kIsNan}, op) ||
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

Expression::Expression() {
  static const Node kEverything;
  root_ = NodePtr(NodePtr(), &kEverything);
}

Expression Expression::of(const Number& number) {
  return Expression(std::make_shared<Node>(Node{.op = Op::kNumber, .number = number}));
}

Expression Expression::of(Op op, const std::vector<Expression>& operands, Span span) {
  take_steps(1 + operands.size());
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
  absl::InlinedVector<const Input*, 32> written;
  add_written_inputs(*root_, written);
  std::vector<Input> inputs;
  inputs.reserve(written.size());
  for (const Input* input : written) {
    if (input->source <= Source::kNear) {  // These come first.
      inputs.push_back(*input);
      continue;
    }
    for (Input& part : input->supplied())
      if (const auto place = std::ranges::lower_bound(inputs, part); place == inputs.end() || *place != part)
        inputs.insert(place, std::move(part));
  }
  return inputs;
}

bool Expression::uses(Subject subject) const {
  return has_input(*root_, [&](const Input& input) { return is_about(input, subject); });
}

bool Expression::reads(Source source) const {
  return has_input(*root_, [&](const Input& input) { return input.source == source; });
}

Expression Expression::with_subject(Subject from, Subject to) const {
  if (from == to) return *this;
  return Expression(with_inputs(
      root_, [&](const Input& input) { return is_about(input, from); },
      [&](Node& node) {
        if (node.input.subject == from) node.input.subject = to;
        if (node.input.from == from && has_two_subjects(node.input)) node.input.from = to;
      }));
}

Expression Expression::unshifted() const {
  return Expression(with_inputs(
      root_, [](const Input& input) { return input.source == Source::kColumn && input.name == "time"; },
      [](Node& node) { node.input.unshifted = true; }));
}

Expression Expression::with_value(const Input& input, const Number& value) const {
  return Expression(with_inputs(
      root_, [&](const Input& each) { return each == input; },
      [&](Node& node) {
        node = {.op = Op::kNumber, .number = value, .kind = node.kind, .span = node.span};
      }));
}

Expression Expression::negated() const { return of(Op::kNot, {*this}, root_->span); }

Expression Expression::relaxed(const std::function<bool(const Expression&)>& keep) const {
  return Expression(relax(root_, true, keep));
}

Expression with_parts_replaced(const Expression& whole,
                               const std::function<std::optional<Expression>(const Expression&)>& replace) {
  if (std::optional<Expression> other = replace(whole)) return *std::move(other);
  return Expression(with_operands(whole.shared_root(), [&](const NodePtr& operand) {
    return with_parts_replaced(Expression(operand), replace).shared_root();
  }));
}

}  // namespace corrow::expr
