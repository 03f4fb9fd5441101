// The limits are found by bisection, and each is one at which estimate() has proved the outcome. So they are
// right for any expression and any column types, and where nothing can be proved there is no limit.
#include "expr/bracket.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

#include "expr/estimate.h"
#include "expr/lookup.h"
#include "expr/ranks.h"

namespace corrow::expr {
namespace {

// Each costs four bisections.
constexpr size_t kMostInputs = 4;

bool can_take_limits(const Input& input) {
  if (input.source == Source::kColumn)
    return input.name != "time" && input.name != "run" && input.name != "event";
  return input.source == Source::kR || input.source == Source::kRho || input.source == Source::kDistance;
}

// Whether it is one input, times and plus constants.
bool is_linear(const Node& node) {
  if (node.op == Op::kInput) return true;
  if (node.op != Op::kAdd && node.op != Op::kSubtract && node.op != Op::kMultiply && node.op != Op::kDivide)
    return false;
  const Node &left = *node.operands[0], &right = *node.operands[1];
  return right.op == Op::kNumber ? is_linear(left)
                                 : node.op != Op::kDivide && left.op == Op::kNumber && is_linear(right);
}

bool is_calibrated(const Node& test) {
  if (test.op != Op::kLess && test.op != Op::kLessEqual) return false;
  const Node &left = *test.operands[0], &right = *test.operands[1];
  const Node& term = left.op == Op::kNumber ? right : left;
  return has_lookup(test) ||
         ((left.op == Op::kNumber || right.op == Op::kNumber) && term.op != Op::kInput && is_linear(term));
}

class Bracket {
 public:
  explicit Bracket(const NodePtr& test) : exact_(test), plain_(without_tables(test)) {}

  Expression make() && {
    if (inputs_.size() > kMostInputs) return exact_;
    std::vector<Expression> needed;
    std::vector<Expression> enough;
    for (const Input& input : inputs_ | std::views::filter(can_take_limits)) {
      for (double side : {-1.0, 1.0}) {
        if (const auto limit = settled_beyond(input, side, false, anywhere_))
          needed.push_back(compared(input, -side, *limit));
        if (const auto limit = settled_beyond(input, side, true, inside_))
          enough.push_back(compared(input, side, *limit));
      }
    }
    if (needed.empty() && enough.empty()) return exact_;
    edges_.push_back(enough.size() == 1 ? enough.front() : Expression::of(Op::kOr, enough));
    Node node = exact_.root();
    node.op = Op::kBracketed;
    node.operands = {exact_.shared_root(), Expression::all_of(needed).shared_root(),
                     Expression::all_of(edges_).shared_root()};
    return Expression(std::make_shared<Node>(std::move(node)));
  }

 private:
  // Each table becomes an input, of which only the range is known.
  NodePtr without_tables(const NodePtr& node) {
    if (node->op == Op::kInput) inputs_.insert(node->input);
    if (node->op == Op::kLookup) {
      const Lookup& table = *node->table;
      const Input stand_in{.source = Source::kNear, .name = std::to_string(inside_.size())};
      inside_[stand_in] = ValueSet::between(table.range.low, table.range.high, table.has_nan);
      anywhere_[stand_in] = ValueSet::between(table.range.low, table.range.high, true);
      edges_.append_range(within_edges(*node));
      return std::make_shared<Node>(Node{.op = Op::kInput, .input = stand_in});
    }
    if (node->operands.empty()) return node;
    auto copy = std::make_shared<Node>(*node);
    for (NodePtr& operand : copy->operands) operand = without_tables(operand);
    return copy;
  }

  // A limit such that the test has `outcome` for every number from there on to `side` times infinity. NaN
  // fails any limit, so a test that is to fail must fail for NaN too.
  std::optional<double> settled_beyond(const Input& input, double side, bool outcome,
                                       Assumptions known) const {
    Range& range = (known[input] = ValueSet::between(0, 0, !outcome)).ranges.front();
    auto is_settled = [&](Rank rank) {
      range = side > 0 ? Range{limit_at(rank), kInfinity} : Range{-kInfinity, -limit_at(rank)};
      return !estimate(*plain_, known).can_be(!outcome);
    };
    // A distance is never negative, and nothing is proved of a value that can't be.
    Rank settled = side < 0 && input.source != Source::kColumn ? 0 : kLastRank;
    if (!is_settled(settled)) return std::nullopt;
    Rank open = side > 0 && input.source != Source::kColumn ? -1 : -kLastRank;
    auto try_rank = [&](Rank rank) {
      if (open < rank && rank < settled) (is_settled(rank) ? settled : open) = rank;
    };
    for (double guess : crossings(input, known))
      for (Rank beside : {-1, 0, 1}) try_rank(rank_near(side * guess) + beside);
    while (open + 1 < settled) try_rank(std::midpoint(open, settled));
    return side * limit_at(settled) + 0.0;
  }

  // Where the two sides would meet, at the ends of the tables' ranges, if they were linear in `input`. These
  // only shorten the bisection.
  std::array<double, 2> crossings(const Input& input, Assumptions known) const {
    auto difference_at = [&](double value) {
      known[input] = ValueSet::between(value, value);
      const Range left = estimate(*plain_->operands[0], known).range;
      const Range right = estimate(*plain_->operands[1], known).range;
      return Range{left.low - right.high, left.high - right.low};
    };
    const Range one = difference_at(1), two = difference_at(2);
    return {1 - one.low / (two.low - one.low), 1 - one.high / (two.high - one.high)};
  }

  // That `input` lies to `side` of `limit`. The test's own operator serves, since the limit itself is
  // settled.
  Expression compared(const Input& input, double side, double limit) const {
    const Span& span = exact_.root().span;
    const Expression value(std::make_shared<Node>(Node{.op = Op::kInput, .input = input, .span = span}));
    const Expression constant = Expression::of(Number::of(limit));
    return Expression::of(exact_.root().op, {side > 0 ? constant : value, side > 0 ? value : constant}, span);
  }

  std::set<Input> inputs_;  // But for those that only say where to look in a table.
  Assumptions anywhere_;
  Assumptions inside_;  // Given `edges_`.
  std::vector<Expression> edges_;
  const Expression exact_;
  const NodePtr plain_;  // Last, since making it fills the others.
};

bool has_brackets(const NodePtr& node) {
  return node->op == Op::kBracketed || std::ranges::any_of(node->operands, has_brackets);
}

NodePtr with_brackets(const NodePtr& node) {
  if (is_calibrated(*node) && !has_brackets(node)) return Bracket(node).make().shared_root();
  if (node->op != Op::kAnd && node->op != Op::kOr && node->op != Op::kNot) return node;
  auto copy = std::make_shared<Node>(*node);
  for (NodePtr& operand : copy->operands) operand = with_brackets(operand);
  return copy;
}

}  // namespace

Expression bracketed(const Expression& cut) { return Expression(with_brackets(cut.shared_root())); }

}  // namespace corrow::expr
