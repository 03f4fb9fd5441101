#include "expr/mistakes.h"

#include <algorithm>
#include <format>

#include "expr/lexer.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

std::optional<Wide> integer_constant(const Node& node) {
  if (node.op == Op::kAnd && node.operands.empty()) return 1;
  return node.op == Op::kNumber && node.number.integer ? std::optional(node.number.whole()) : std::nullopt;
}

// The constant in `a & constant`, or all bits.
Wide mask_of(const Node& node) {
  Wide mask = -1;
  if (node.op == Op::kBitAnd)
    for (const NodePtr& operand : node.operands) mask &= integer_constant(*operand).value_or(-1);
  return mask;
}

// The bits that may differ from one event to the next.
Wide varying_bits(const Node& node, const SortOf& sort_of) {
  if (node.op == Op::kNumber) return 0;
  if (sort_of(node) == Sort::kTruth) return 1;
  if (node.op != Op::kBitNot && node.op != Op::kBitAnd && node.op != Op::kBitOr) return -1;
  Wide bits = 0;
  for (const NodePtr& operand : node.operands) bits |= varying_bits(*operand, sort_of);
  return bits & mask_of(node);
}

// Whether the two operands have no bit in common, or one is true or false and the other's mask has higher
// bits.
bool are_about_different_bits(const Node& node, const SortOf& sort_of) {
  const Node &left = *node.operands[0], &right = *node.operands[1];
  const Wide a = varying_bits(left, sort_of), b = varying_bits(right, sort_of);
  const bool has_truth = sort_of(left) == Sort::kTruth || sort_of(right) == Sort::kTruth;
  return a != 0 && b != 0 && ((a & b) == 0 || (has_truth && (a | b) > 1));
}

bool is_comparison(const Node& node) {
  return std::ranges::contains(std::array{Op::kLess, Op::kLessEqual, Op::kEqual, Op::kNotEqual}, node.op);
}

// An input compared with a constant.
struct Limit {
  const Node* comparison;
  const Input* input;
  double value;
  bool from_above;  // The input is on the left of `<` or `<=`.
};

std::optional<Limit> as_limit(const Node& node) {
  if (!is_comparison(node)) return std::nullopt;
  for (size_t side : {0, 1}) {
    const Node &input = *node.operands[side], &value = *node.operands[1 - side];
    if (input.op == Op::kInput && value.op == Op::kNumber)
      return Limit{&node, &input.input, value.number.real, side == 0};
  }
  return std::nullopt;
}

// Whether every number passes one of the two, or for `and`, fails one.
bool leave_no_choice(Op list, const Limit& a, const Limit& b) {
  const Op first = a.comparison->op, second = b.comparison->op;
  if (first == Op::kEqual || first == Op::kNotEqual || second == Op::kEqual || second == Op::kNotEqual)
    return first == second && first == (list == Op::kOr ? Op::kNotEqual : Op::kEqual) && a.value != b.value;
  return list == Op::kOr && a.from_above != b.from_above &&
         (a.from_above ? a.value > b.value : a.value < b.value);
}

void refuse_swapped_list(const Node& list) {
  std::vector<Limit> earlier;
  for (const NodePtr& operand : list.operands) {
    std::optional<Limit> limit = as_limit(*operand);
    if (!limit || operand->op == (list.op == Op::kOr ? Op::kEqual : Op::kNotEqual)) continue;
    for (const Limit& other : earlier) {
      if (!leave_no_choice(list.op, other, *limit) || *other.input != *limit->input) continue;
      list.span.refuse(std::format("every number {} {} or {}, so this is always {}. Join them with `{}`.",
                                   list.op == Op::kOr ? "passes" : "fails",
                                   quote(other.comparison->span.text()), quote(operand->span.text()),
                                   list.op == Op::kOr, list.op == Op::kOr ? "and" : "or"));
    }
    earlier.push_back(*limit);
  }
}

// Scripts join cuts onto a leading `1 and`.
void refuse_constant_operand(const Node& node) {
  for (const NodePtr& operand : node.operands) {
    if (operand->op != Op::kNumber) continue;
    if (node.op == Op::kAnd && &operand == &node.operands.front() && integer_constant(*operand) == 1)
      continue;
    operand->span.refuse(
        std::format("{} stands alone, so it is always {}. Give each value its own comparison, as in "
                    "`module == 1 or module == 2`, or test bits with a single `&`.",
                    quote(operand->span.text()), operand->number.real != 0));
  }
}

// `runs` spells a range as `4103-4105`, which here is the number -2.
void refuse_range(const Node& equality) {
  for (const NodePtr& operand : equality.operands) {
    if (operand->op != Op::kNumber || operand->number.real >= 0) continue;
    std::vector<Token> tokens;
    const auto text = std::make_shared<const Text>("", std::string(operand->span.text()));
    std::ranges::remove_copy_if(tokenize(text), std::back_inserter(tokens), &Token::is_name);  // Units.
    if (tokens.size() == 4 && tokens[0].sort == Token::Sort::kNumber && tokens[1].is("-") &&
        tokens[2].sort == Token::Sort::kNumber)
      operand->span.refuse(
          std::format("{} looks like a range, but is a subtraction. List each value, or write `LOW <= run <= "
                      "HIGH`. If you "
                      "mean the difference, write that number.",
                      quote(operand->span.text())));
  }
}

void refuse_value_outside_mask(const Node& node) {
  for (size_t side : {0, 1}) {
    const Node &masked = *node.operands[side], &value = *node.operands[1 - side];
    if ((integer_constant(value).value_or(0) & ~mask_of(masked)) != 0)
      node.span.refuse(std::format(
          "{} keeps its bits in place and is never {}, so this is always {}. Compare it with 0, or with the "
          "mask.",
          quote(masked.span.text()), quote(value.span.text()), node.op == Op::kNotEqual));
  }
}

// Whether `~` has given an integer endless ones to its left.
bool is_inverted(const Node& node, const SortOf& sort_of) {
  auto inverted = [&](const NodePtr& operand) { return is_inverted(*operand, sort_of); };
  using enum Op;
  switch (node.op) {
    case kNumber:
      return node.number.real < 0;
    case kBitNot:
      return sort_of(node) == Sort::kInteger && !inverted(node.operands[0]);
    case kBitAnd:
      return std::ranges::all_of(node.operands, inverted);
    case kBitOr:
      return std::ranges::any_of(node.operands, inverted);
      // clang-format off
    case kInput: case kAnd: case kOr: case kNot: case kLess: case kLessEqual: case kEqual: case kNotEqual:
    case kLessOrGreater: case kAdd: case kSubtract: case kMultiply: case kDivide: case kFloorDivide:
    case kModulo: case kPower: case kNegate: case kShiftLeft: case kShiftRight: case kSqrt: case kAbs:
    case kMin: case kMax: case kIsNan: case kInt: case kFloor: case kExp: case kLog: case kLog10: case kSin:
    case kCos: case kAsin: case kAcos: case kAtan: case kTanh: case kAtan2: case kWhere: case kLineDistance:
    case kLookup:
      break;
      // clang-format on
  }
  return false;
}

}  // namespace

void refuse_mistaken_operator(const Node& node) {
  if (node.op == Op::kAnd || node.op == Op::kOr || node.op == Op::kNot) refuse_constant_operand(node);
  if (node.op == Op::kAnd || node.op == Op::kOr) refuse_swapped_list(node);
  if (node.op != Op::kEqual && node.op != Op::kNotEqual) return;
  refuse_range(node);
  refuse_value_outside_mask(node);
}

void refuse_bits_apart(const Node& node, const SortOf& sort_of) {
  if (are_about_different_bits(node, sort_of))
    node.span.refuse(std::format(
        "{} and {} are about different bits, so `&` does not join them. Write `(a and b)` for `a & b`, and "
        "`(not a)` for `~a`, with those parentheses.",
        quote(node.operands[0]->span.text()), quote(node.operands[1]->span.text())));
}

void refuse_mistaken_equality(const Node& node, const SortOf& sort_of) {
  const Node &left = *node.operands[0], &right = *node.operands[1];
  auto name = [&] { return quote(left.span.text()); };
  if (node.implicit && sort_of(left) == Sort::kFloat)
    left.span.refuse(std::format(
        "{} is a float, which is true unless it is exactly 0, even as NaN. Compare it with something.",
        name()));
  if (sort_of(left) == Sort::kFloat) return;  // `x != x` is a test for NaN.

  if (left.op == Op::kInput && left.input.source != Source::kNear && right.op == Op::kInput &&
      left.span.text() == right.span.text())
    node.span.refuse(std::format("{} is compared with itself, so this is always {}. Name the other event.",
                                 name(), node.op == Op::kEqual));
  if (are_about_different_bits(node, sort_of))
    node.span.refuse(
        std::format("{} and {} are about different bits, so they can differ where both are true. Compare "
                    "each mask with 0 "
                    "first, as in `((flags & 2) != 0) == muon`.",
                    name(), quote(right.span.text())));
  if (left.op == Op::kNumber || integer_constant(right) != 0) return;
  if (left.op == Op::kBitOr && std::ranges::any_of(left.operands, [](const NodePtr& operand) {
        return integer_constant(*operand).value_or(0) != 0;
      }))
    left.span.refuse(std::format("`|` sets bits, so {} is always true. Test them with `&`.", name()));
  if (is_inverted(left, sort_of))
    left.span.refuse(std::format(
        "`~` flips every bit of an integer, so {} is true whatever the bits were. Write `(not a)` for `~a`, "
        "with those parentheses.",
        name()));
}

}  // namespace corrow::expr
