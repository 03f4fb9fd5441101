#include "search/shortlists/envelope.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "base/mix.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Node;
using expr::NodePtr;
using expr::Op;

// The margin is the greater of these shares: of a limit's scale, and of the range of its values so far.
constexpr double kMarginOfScale = 1.0 / 12;
constexpr double kMarginOfRange = 0.4;
// The limits that have moved share this much more. A sweep moves one, and goes on.
constexpr double kSharedMargin = 1.6;

template <class T>
struct Both {
  T loose;
  T strict;
};

// Which of the two forms will be used.
enum Wanted : uint8_t { kLoose, kStrict, kBoth };

NodePtr with_operands(const Node& node, std::vector<NodePtr> operands) {
  auto copy = std::make_shared<Node>(node);
  copy->operands = std::move(operands);
  return copy;
}

// Walks a question, takes its outline, and makes its envelope from a range for each limit, if those are
// given.
class Widener {
 public:
  Widener(const Question& question, std::span<const expr::Range> ranges)
      : asked_(question.search), ranges_(ranges) {
    note(question.use);
    wide.prompt = cut(asked_.prompt, kLoose).loose;
    wide.delayed = cut(asked_.delayed, kLoose).loose;
    wide.where = cut(asked_.where, kLoose).loose;
    if (asked_.window) {
      const Offsets loose = window(*asked_.window).loose;
      wide.window = {std::max<Nanos>(loose.low, 0), loose.high};
    }
    outline.pair_limits = outline.limits.size();
    for (size_t veto = 0; veto < asked_.vetoes.size(); ++veto) {
      Both<LookSpec> both = look(asked_.vetoes[veto]);
      if (!question.wider_vetoes.empty()) both.loose = look(question.wider_vetoes[veto]).loose;
      wide.near.push_back({std::move(both.loose)});
      if (question.drops_vetoed()) wide.vetoes.push_back(std::move(both.strict));
    }
    note(asked_.vetoes.size());
    for (const NearSpec& near : asked_.near) wide.near.push_back({look(near.look).loose});
  }

  Outline outline;
  SearchSpec wide;

 private:
  void note(uint64_t word) { outline.shape = mix(outline.shape + word + 1); }

  expr::Range limit(Outline::Limit limit) {
    outline.limits.push_back(limit);
    return ranges_.empty() ? expr::Range{limit.value, limit.value} : ranges_[outline.limits.size() - 1];
  }

  // An end at 0 stays there: it is a boundary in kind, and no cut value.
  Both<Offsets> window(Offsets offsets) {
    const double length = std::abs(static_cast<double>(offsets.high - offsets.low));
    auto end = [&](Nanos offset) -> Offsets {
      const auto value = static_cast<double>(offset);
      const expr::Range range = limit({value, std::min(std::abs(value), length), length / 2});
      auto held = [](double time) {
        return static_cast<Nanos>(std::clamp<double>(time, -kMaxOffset, kMaxOffset));
      };
      return {std::min(held(range.low), offset), std::max(held(range.high), offset)};
    };
    const Offsets low = end(offsets.low);
    const Offsets high = end(offsets.high);
    return {{low.low, high.high}, {low.high, high.low}};
  }

  Both<LookSpec> look(const LookSpec& spec) {
    note(std::to_underlying(spec.around));
    note(std::to_underlying(spec.from.anchor));
    note(std::to_underlying(spec.to.anchor));
    const auto events = cut(spec.events);
    const auto where = cut(spec.where);
    const auto ends = window({spec.from.offset, spec.to.offset});
    auto made = [&](const Expression& its_events, Offsets its_ends, const Expression& its_where) -> LookSpec {
      return {spec.name,   its_events, {spec.from.anchor, its_ends.low}, {spec.to.anchor, its_ends.high},
              spec.around, its_where};
    };
    return {made(events.loose, ends.loose, where.loose), made(events.strict, ends.strict, where.strict)};
  }

  // The index of its looser form. The stricter follows.
  size_t class_called(const std::string& name) {
    if (const auto known = classes_.find(name); known != classes_.end()) return known->second;
    const ClassSpec& spec = *std::ranges::find(asked_.classes, name, &ClassSpec::name);
    const auto events = cut(spec.events);
    const auto with = cut(spec.with);
    const auto where = cut(spec.where);
    const auto ends = window(spec.window);
    const double count = spec.at_least;
    const expr::Range counts = limit({count, count, count / 2});
    const size_t index = wide.classes.size();
    wide.classes.push_back({std::to_string(index), events.loose, with.loose, ends.loose, where.loose,
                            static_cast<uint32_t>(std::ceil(counts.low))});
    wide.classes.push_back({std::to_string(index + 1), events.strict, with.strict, ends.strict, where.strict,
                            static_cast<uint32_t>(std::min<double>(counts.high, INT32_MAX))});
    return classes_[name] = index;
  }

  Both<Expression> cut(const Expression& expression, Wanted wanted = kBoth) {
    auto [loose, strict] = condition(expression.shared_root(), wanted);
    return {Expression(std::move(loose)), Expression(std::move(strict))};
  }

  Both<NodePtr> condition(const NodePtr& node, Wanted wanted) {
    // So a calibrated search is of one kind with the plain one, and no list depends on a table.
    if (node->op == Op::kBracketed)
      return {wanted == kStrict ? node : condition(node->operands[1], kLoose).loose,
              wanted == kLoose ? node : condition(node->operands[2], kStrict).strict};
    note(std::to_underlying(node->op));
    if (node->op == Op::kAnd || node->op == Op::kOr || node->op == Op::kNot) return logic(*node, wanted);
    if (node->op == Op::kInput && node->input.source == expr::Source::kClass) return membership(*node);
    const std::optional<Bound> bound = Bound::of(*node);
    if (!note_value(bound ? *node->operands[bound->term] : *node))
      return {std::make_shared<Node>(Node{.op = Op::kAnd}), std::make_shared<Node>(Node{.op = Op::kOr})};
    if (!bound) return {node, node};
    note(bound->term);
    const double size = std::abs(bound->constant);
    const expr::Range range = limit({bound->constant, size, size / 2});
    auto against = [&](double value) {
      std::vector<NodePtr> operands = node->operands;
      auto constant = std::make_shared<Node>(*operands[1 - bound->term]);
      constant->number = expr::Number::of(value);
      operands[1 - bound->term] = std::move(constant);
      return with_operands(*node, std::move(operands));
    };
    if (bound->term == 0) return {against(range.high), against(range.low)};
    return {against(range.low), against(range.high)};
  }

  Both<NodePtr> logic(const Node& node, Wanted wanted) {
    if (node.op == Op::kNot && wanted != kBoth) wanted = wanted == kLoose ? kStrict : kLoose;
    note(node.operands.size());
    Both<std::vector<NodePtr>> parts;
    for (const NodePtr& operand : node.operands) {
      auto [loose, strict] = condition(operand, wanted);
      parts.loose.push_back(std::move(loose));
      parts.strict.push_back(std::move(strict));
    }
    if (node.op == Op::kNot) std::swap(parts.loose, parts.strict);
    return {with_operands(node, std::move(parts.loose)), with_operands(node, std::move(parts.strict))};
  }

  Both<NodePtr> membership(const Node& node) {
    const size_t index = class_called(node.input.name);
    note(index);
    note(std::to_underlying(node.input.subject));
    auto of = [&](size_t form) {
      auto copy = std::make_shared<Node>(node);
      copy->input.name = wide.classes[form].name;
      return copy;
    };
    return {of(index), of(index + 1)};
  }

  // False if it reads a class, a near output or a table, of which nothing can then be said.
  bool note_value(const Node& node) {
    const expr::Input& input = node.input;
    note(std::to_underlying(node.op));
    if (node.op == Op::kLookup) return false;
    if (node.op == Op::kNumber) note(std::bit_cast<uint64_t>(node.number.real));
    if (node.op != Op::kInput)
      return std::ranges::all_of(node.operands, [&](const NodePtr& operand) { return note_value(*operand); });
    note(std::hash<std::string>()(input.name));
    note(std::to_underlying(input.source));
    note(std::to_underlying(input.subject));
    return input.source != expr::Source::kClass && input.source != expr::Source::kNear;
  }

  const SearchSpec& asked_;
  std::span<const expr::Range> ranges_;
  std::map<std::string, size_t> classes_;
};

}  // namespace

Outline Outline::of(const Question& question) { return Widener(question, {}).outline; }

bool Envelope::is_for(const Outline& outline) const {
  if (outline.shape != founder.shape || outline.limits.size() != covered.size()) return false;
  for (auto [limit, first, range] : std::views::zip(outline.limits, founder.limits, covered))
    if (std::abs(limit.value - first.value) > std::max(limit.tolerance, first.tolerance) &&
        (limit.value < range.low || limit.value > range.high))
      return false;
  return true;
}

Envelope Envelope::around(const Question& question, std::span<const Envelope* const> relatives,
                          std::span<const double> shares) {
  const Outline outline = Outline::of(question);
  Envelope made{.loose_vetoes = question.search.vetoes.size(),
                .founder = relatives.empty() ? outline : relatives.front()->founder};
  size_t moving = 0;
  for (size_t index = 0; index < outline.limits.size(); ++index) {
    expr::Range& range = made.asked.emplace_back(outline.limits[index].value, outline.limits[index].value);
    for (const Envelope* relative : relatives)
      range = {std::min(range.low, relative->asked[index].low),
               std::max(range.high, relative->asked[index].high)};
    moving += range.low < range.high;
  }
  const double of_range = kMarginOfRange + kSharedMargin / static_cast<double>(std::max<size_t>(moving, 1));
  for (auto [range, limit] : std::views::zip(made.asked, outline.limits)) {
    const double share = made.covered.size() < shares.size() ? shares[made.covered.size()] : 1;
    const double margin = std::max(share * kMarginOfScale * limit.scale, of_range * (range.high - range.low));
    // A threshold that goes down by steps is not taken to 0 in one.
    made.covered.push_back(
        {range.low > 0 ? std::max(range.low - margin, range.low / 2) : range.low - margin,
         range.high < 0 ? std::min(range.high + margin, range.high / 2) : range.high + margin});
  }
  made.search = Widener(question, made.covered).wide;
  return made;
}

}  // namespace corrow
