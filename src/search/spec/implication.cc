#include "search/spec/implication.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/steps.h"
#include "expr/analysis.h"

namespace corrow {
namespace {

using expr::Node;
using expr::Op;

// Nested lists can take exponential time, so a proof gives up after this many steps.
constexpr int kMostSteps = 20'000;

// Classes and near outputs go by names, which mean nothing outside their search. A table is the same only as
// its very self.
bool same_value(const Node& a, const Node& b) {
  take_steps(kStepsPerProofStep);
  if (a.op != b.op || a.table != b.table) return false;
  if (a.op == Op::kNumber)
    return std::bit_cast<uint64_t>(a.number.real) == std::bit_cast<uint64_t>(b.number.real) &&
           a.number.integer == b.number.integer &&
           (!a.number.integer || a.number.whole() == b.number.whole());
  if (a.op == Op::kInput)
    return a.input == b.input && a.input.source != expr::Source::kClass &&
           a.input.source != expr::Source::kNear;
  return std::ranges::equal(a.operands, b.operands,
                            [](const auto& left, const auto& right) { return same_value(*left, *right); });
}

// Whether the values that one comparison leaves to the other's inputs all pass that.
bool follows_by_ranges(const Node& given, const Node& wanted) {
  constexpr uint64_t kStepsPerNode = 16;
  const expr::Expression first(expr::NodePtr(expr::NodePtr(), &given)),
      second(expr::NodePtr(expr::NodePtr(), &wanted));
  const std::vector<expr::Input> inputs = second.inputs();
  if (inputs.size() != 1 || inputs[0].source != expr::Source::kColumn) return false;
  take_steps(kStepsPerProofStep * kStepsPerNode * (given.size + wanted.size));
  return !can_fail(second, {{inputs[0], implied(first, inputs[0])}});
}

// That a condition is true, or false.
struct Claim {
  const Node* node;
  Classes classes;
  bool holds = true;

  Claim about(const expr::NodePtr& part) const { return {part.get(), classes, holds}; }
  Claim about(const expr::Expression& cut) const { return {&cut.root(), classes}; }
  Claim unnegated() const {
    return node->op == Op::kNot ? Claim{node->operands[0].get(), classes, !holds}.unnegated() : *this;
  }
  bool needs_all() const { return node->op == (holds ? Op::kAnd : Op::kOr); }
  bool needs_one() const { return node->op == (holds ? Op::kOr : Op::kAnd); }
  bool is_class() const { return node->op == Op::kInput && node->input.source == expr::Source::kClass; }
  const ClassSpec& definition() const {
    return *std::ranges::find(classes, node->input.name, &ClassSpec::name);
  }
};

class Prover {
 public:
  bool implies(Claim given, Claim wanted) {
    take_steps(kStepsPerProofStep);
    if (++steps_ > kMostSteps) return false;
    given = given.unnegated();
    wanted = wanted.unnegated();
    auto from_part = [&](const expr::NodePtr& part) { return implies(given.about(part), wanted); };
    auto to_part = [&](const expr::NodePtr& part) { return implies(given, wanted.about(part)); };
    if (wanted.needs_all()) return std::ranges::all_of(wanted.node->operands, to_part);
    if (given.needs_one()) return std::ranges::all_of(given.node->operands, from_part);
    if (given.needs_all() || wanted.needs_one())
      return (given.needs_all() && std::ranges::any_of(given.node->operands, from_part)) ||
             (wanted.needs_one() && std::ranges::any_of(wanted.node->operands, to_part));
    if (given.holds != wanted.holds) return false;
    return given.holds ? is_stricter(given, wanted) : is_stricter(wanted, given);
  }

 private:
  // Whether the second is true wherever the first is, whatever is claimed of them.
  bool is_stricter(const Claim& first, const Claim& second) {
    if (first.is_class() && second.is_class()) {
      const ClassSpec& strict = first.definition();
      const ClassSpec& loose = second.definition();
      return first.node->input.subject == second.node->input.subject &&
             lies_within(strict.window, loose.window) && strict.at_least >= loose.at_least &&
             implies(first.about(strict.events), second.about(loose.events)) &&
             implies(first.about(strict.where), second.about(loose.where)) &&
             implies(first.about(strict.with), second.about(loose.with));
    }
    const auto strict = Bound::of(*first.node);
    const auto loose = Bound::of(*second.node);
    if (!strict || !loose) return same_value(*first.node, *second.node);
    const Node &term = *first.node->operands[strict->term], &other = *second.node->operands[loose->term];
    if (strict->term != loose->term ||
        (term.op == Op::kInput && other.op == Op::kInput && !same_value(term, other)))
      return false;
    if (!same_value(term, other)) return follows_by_ranges(*first.node, *second.node);
    if (strict->constant == loose->constant)
      return first.node->op == Op::kLess || second.node->op == Op::kLessEqual;
    return (strict->constant < loose->constant) == (strict->term == 0);
  }

  int steps_ = 0;
};

}  // namespace

std::optional<Bound> Bound::of(const Node& node) {
  if (node.op != Op::kLess && node.op != Op::kLessEqual) return std::nullopt;
  for (size_t term : {0, 1}) {
    const Node& other = *node.operands[1 - term];
    if (other.op == Op::kNumber && std::abs(other.number.real) < expr::kExactInFloat)
      return Bound{term, other.number.real};
  }
  return std::nullopt;
}

bool implies(const expr::Expression& cut, Classes classes, const expr::Expression& wider,
             Classes its_classes) {
  return Prover().implies({&cut.root(), classes}, {&wider.root(), its_classes});
}

bool is_same(const expr::Expression& one, const expr::Expression& other) {
  return &one.root() == &other.root() || same_value(one.root(), other.root());
}

bool sees_no_more(const LookSpec& look, Classes classes, const LookSpec& wider, Classes its_classes) {
  return look.around == wider.around && look.from.anchor == wider.from.anchor &&
         look.to.anchor == wider.to.anchor &&
         lies_within({look.from.offset, look.to.offset}, {wider.from.offset, wider.to.offset}) &&
         implies(look.events, classes, wider.events, its_classes) &&
         implies(look.where, classes, wider.where, its_classes);
}

}  // namespace corrow
