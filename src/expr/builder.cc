#include "expr/builder.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <format>

#include "expr/fine_times.h"
#include "expr/mistakes.h"
#include "expr/program.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

bool is_bare_constant(const Node& node) { return node.op == Op::kNumber && node.kind == kPlain; }

// On conditions, `&`, `|` and `~` are `and`, `or` and `not`, as in NumPy.
Op logical_form(Op op, const std::vector<NodePtr>& operands) {
  if (!std::ranges::all_of(operands, [](const NodePtr& operand) { return operand->is_condition(); }))
    return op;
  return op == Op::kBitAnd ? Op::kAnd : op == Op::kBitOr ? Op::kOr : op == Op::kBitNot ? Op::kNot : op;
}

// As a condition `a | b` is `a or b`, so that a null on one side doesn't hide the other. With a constant it
// is left to be refused as a mistake for `&`.
bool is_either(const Node& node) {
  return node.op == Op::kBitOr &&
         std::ranges::none_of(node.operands, [](const NodePtr& side) { return side->op == Op::kNumber; });
}

// The same holds where `where()` passes it on.
bool chooses_either(const Node& node) {
  return is_either(node) ||
         (node.op == Op::kWhere && (chooses_either(*node.operands[1]) || chooses_either(*node.operands[2])));
}

bool is_same_input(const Node& one, const Node& other) {
  return one.op == Op::kInput && other.op == Op::kInput && one.input == other.input;
}

std::optional<Number> radix_number(std::string_view digits) {
  Wide value = 0;
  int base = digits[1] == 'x' || digits[1] == 'X' ? 16 : 2;
  auto [end, error] = std::from_chars(digits.begin() + 2, digits.end(), value, base);
  return error == std::errc{} && end == digits.end() ? std::optional(Number::of(value)) : std::nullopt;
}

std::string with_unit_examples(std::string_view written, const Kind& kind) {
  const bool is_sum = written.find_first_of("+-", 1) != std::string_view::npos;
  const std::string number = is_sum ? std::format("({}) * 1", written) : std::string(written);
  if (kind == kLength) return std::format("as in `{0} m` or `{0} mm`", number);
  if (kind == kTime) return std::format("as in `{0} ns`, `{0} us`, `{0} ms` or `{0} s`", number);
  if (kind == power(kLength, 2)) return "as in `(17.2 m)**2`";
  return "to make it " + unit_name(kind);
}

void require_bare(const Node& value) {
  if (value.kind.needs_unit())
    value.span.refuse(std::format("{} is {}, but a bare number is needed. Divide it by a unit.",
                                  quote(value.span.text()), describe(value.kind)));
}

[[noreturn]] void refuse_mismatch(const Node& measured, const Node& other) {
  std::string facts = std::format("{} is {}, but {} is {}.", quote(measured.span.text()),
                                  describe(measured.kind), quote(other.span.text()), describe(other.kind));
  if (is_bare_constant(other) && measured.kind == kTime && std::ranges::count(other.span.text(), '-') == 2)
    other.span.refuse("a cut has no dates. Select them with the search's `times`.");
  if (is_bare_constant(other) && other.span.text().size() < 40)
    other.span.refuse(
        std::format("{} Give it a unit, {}.", facts, with_unit_examples(other.span.text(), measured.kind)));
  if (measured.kind == kPlain) other.span.refuse(facts + " Remove the unit, or divide by it.");
  other.span.refuse(
      std::format("{} Use a unit of the same kind, such as {}.", facts, unit_name(measured.kind)));
}

}  // namespace

NodePtr Builder::number(const Token& digits, const Token* unit_token) const {
  Span span = digits.span;
  Unit unit;
  if (unit_token) {
    const Unit* found = find_unit(unit_token->text);
    if (!found)
      unit_token->span.refuse(std::format("{} is no unit. {}", quote(unit_token->text),
                                          suggest(unit_token->text, unit_names(), "units")));
    unit = *found;
    span.end = unit_token->span.end;
  }
  std::string text(digits.text);
  std::erase(text, '_');
  bool radix = text.size() > 1 && std::string_view("xXbB").contains(text[1]);
  if (radix && unit_token) span.refuse("a mask takes no unit. Write the number in decimal.");
  std::optional<Number> value = radix ? radix_number(text) : scaled_decimal(text, unit.shift, unit.factor);
  if (!value) digits.span.refuse(std::format("{} is malformed or out of range.", quote(digits.text)));
  if (!radix) {
    bool counts = unit_token ? unit.kind == kTime : text.find_first_of(".eE") == std::string::npos;
    value->integer = counts && value->exact && value->exact->denominator == 1;
  }
  return std::make_shared<Node>(Node{.op = Op::kNumber, .number = *value, .kind = unit.kind, .span = span});
}

NodePtr Builder::input(Input input, const Kind& kind, Span span) const {
  return std::make_shared<Node>(
      Node{.op = Op::kInput, .input = std::move(input), .kind = kind, .span = std::move(span)});
}

NodePtr Builder::condition(NodePtr node) const {
  if (node->is_condition()) return node;
  Span span = node->span;
  if (node->kind != kPlain && !node->kind.unknown)
    span.refuse(std::format("{} is {}, not true or false. Compare it with something.", quote(span.text()),
                            describe(node->kind)));
  if (node->op == Op::kNumber && !(node->number.integer && (node->number.whole() & ~1) == 0))
    span.refuse(
        std::format("{} is a constant, so it is always true or always false. Compare a column with it.",
                    quote(span.text())));
  if (is_either(*node)) return apply(Op::kOr, node->operands, span);
  if (chooses_either(*node)) {
    std::vector<NodePtr> operands = node->operands;
    for (NodePtr& side : std::span(operands).subspan(1))
      if (chooses_either(*side)) side = condition(side);
    node = apply(Op::kWhere, std::move(operands), span);
  }
  auto zero = std::make_shared<Node>(Node{.op = Op::kNumber, .number = Number::of(Wide{0}), .span = span});
  auto test = std::make_shared<Node>(*apply(Op::kLessOrGreater, {std::move(node), zero}, span));
  test->implicit = true;
  return test;
}

NodePtr Builder::apply(Op op, std::vector<NodePtr> operands, Span span) const {
  // In a step there is no other event to name, so `a != a` is a test for null, whatever the type.
  if (loading_ && (op == Op::kEqual || op == Op::kNotEqual) && is_same_input(*operands[0], *operands[1])) {
    const NodePtr is_null = apply(Op::kIsNan, {operands[0]}, span);
    return op == Op::kEqual ? apply(Op::kNot, {is_null}, span) : is_null;
  }
  auto node = std::make_shared<Node>(Node{.op = logical_form(op, operands), .span = std::move(span)});
  bool logical = node->op == Op::kAnd || node->op == Op::kOr || node->op == Op::kNot;
  node->operands = std::move(operands);
  refuse_mistaken_operator(*node);
  for (NodePtr& operand : node->operands) {
    if (logical) operand = condition(operand);
    node->size += operand->size;
    node->depth = std::max(node->depth, operand->depth + 1);
  }
  if (node->size > kMaxNodes)
    node->span.refuse(std::format(
        "with classes written out, this is over the limit of {} numbers, names and operators.", kMaxNodes));
  if (node->depth > kMaxDepth)
    node->span.refuse(std::format("this is over the limit of {} operators inside each other.", kMaxDepth));
  node->kind = kind_of(*node);
  if (!loading_ && !logical && node->is_condition() && node->operands.size() == 2)
    refuse_limit_finer_than_times(*node);

  bool constant =
      std::ranges::all_of(node->operands, [](const NodePtr& operand) { return operand->op == Op::kNumber; });
  if (!constant || loading_ || node->is_condition()) return node;
  const Number& first = node->operands[0]->number;
  const bool is_minus = node->op == Op::kNegate && std::abs(first.real) < kExactInFloat;
  const Number value = !is_minus       ? Program::constant(Expression(node))
                       : first.integer ? Number::of(-first.whole())
                                       : Number::of(-first.real);
  if (std::isnan(value.real)) node->span.refuse(std::format("{} is not a number.", quote(node->span.text())));
  return std::make_shared<Node>(
      Node{.op = Op::kNumber, .number = value, .kind = node->kind, .span = node->span});
}

NodePtr Builder::choice(NodePtr test, NodePtr yes, NodePtr no, const Span& span) const {
  test = condition(std::move(test));
  if (!yes->is_condition() || !no->is_condition()) return apply(Op::kWhere, {test, yes, no}, span);
  // Each is wrapped, so that the two are not taken for a slip in one list.
  const NodePtr first = apply(Op::kAnd, {apply(Op::kAnd, {test}, span), std::move(yes)}, span);
  return apply(Op::kOr, {first, apply(Op::kAnd, {apply(Op::kNot, {test}, span), std::move(no)}, span)}, span);
}

Kind Builder::kind_of(const Node& node) const {
  using enum Op;
  if (node.operands.empty()) return kPlain;
  const Node& left = *node.operands.front();
  const Node& right = *node.operands.back();
  switch (node.op) {
    case kLess:
    case kLessEqual:
    case kEqual:
    case kNotEqual:
    case kLessOrGreater:
    case kAtan2:
      common_kind(left, right);
      return kPlain;
    case kAdd:
    case kSubtract:
    case kModulo:
    case kMin:
    case kMax:
      return common_kind(left, right);
    case kWhere:
      return common_kind(*node.operands[1], right);
    case kMultiply:
      return product(left.kind, right.kind);
    case kDivide:
    case kFloorDivide:
      return product(left.kind, power(right.kind, -1));
    case kPower:
      if (right.kind.needs_unit()) right.span.refuse("an exponent is a bare number. Divide it by its unit.");
      if (left.kind == kPlain) return kPlain;
      return right.op == kNumber && std::isfinite(right.number.real) ? power(left.kind, right.number.real)
                                                                     : kUnknownKind;
    case kSqrt:
      return power(left.kind, 0.5);
    case kNegate:
    case kAbs:
      return left.kind;
    case kExp:
    case kLog:
    case kLog10:
    case kSin:
    case kCos:
    case kAsin:
    case kAcos:
    case kAtan:
    case kTanh:
    case kInt:
      require_bare(left);
      return kPlain;
    case kFloor:
      require_bare(left);
      return left.kind;
    case kLineDistance:
      for (size_t axis = 0; axis < 3; ++axis) common_kind(*node.operands[axis], *node.operands[3 + axis]);
      return kLength;
      // clang-format off
    case kNumber: case kInput: case kAnd: case kOr: case kNot: case kBitAnd: case kBitOr: case kBitNot:
    case kShiftLeft: case kShiftRight: case kIsNan: case kLookup:
      break;
      // clang-format on
  }
  return kPlain;
}

Kind Builder::common_kind(const Node& left, const Node& right) const {
  auto fits_anything = [&](const Node& node) {
    return (is_bare_constant(node) && node.number.real == 0) || (loading_ && node.kind == kPlain);
  };
  if (fits_anything(left)) return right.kind;
  if (fits_anything(right)) return left.kind;
  // A bare number tells nothing of a user's column, and a unit does.
  if (left.kind.unknown) return right.kind == kPlain ? left.kind : right.kind;
  if (right.kind.unknown) return left.kind == kPlain ? right.kind : left.kind;

  bool blame_left = is_bare_constant(left) || (left.op == Op::kNumber && right.op != Op::kNumber) ||
                    (left.kind == kPlain && right.op != Op::kNumber);
  const Node& measured = blame_left ? right : left;
  const Node& other = blame_left ? left : right;
  if (left.kind.length != right.kind.length || left.kind.time != right.kind.time)
    refuse_mismatch(measured, other);
  // Powers of energy need not agree, as in `r < 100 mm / sqrt(energy)`, unless a unit says otherwise.
  if (other.op == Op::kNumber && other.kind == kEnergy && measured.kind == kPlain)
    refuse_mismatch(measured, other);
  return measured.kind;
}

}  // namespace corrow::expr
