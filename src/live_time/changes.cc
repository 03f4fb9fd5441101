// Interval arithmetic on expressions: each value gets two others that hold it between them, and that read no
// run and no time. Where nothing can be proved they are NaN, which settles no test.
#include "live_time/changes.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "expr/estimate.h"
#include "live_time/gates.h"
#include "live_time/probe_volume.h"
#include "live_time/recorded_check.h"
#include "live_time/times_where.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::kInfinity;
using expr::Node;
using expr::Op;
using expr::Range;
using enum expr::Op;

constexpr size_t kMostKnown = 128;  // Inputs. Each costs a pass over the cuts.
constexpr Range kUnknown{NAN, NAN};

// A whole number stays one, so that it rounds no time.
Expression number(double value) {
  const bool is_whole = value == std::floor(value) && std::abs(value) < 0x1p63;
  return Expression::of(is_whole ? expr::Number::of(static_cast<expr::Wide>(value))
                                 : expr::Number::of(value));
}
Expression apply(Op op, const Expression& left, const Expression& right) {
  return Expression::of(op, {left, right});
}
Expression never() { return Expression::any_of({}); }

bool reads(const Expression& part, std::string_view column) {
  return std::ranges::contains(part.inputs(), column, &Input::name);
}
bool is_about_when(const Expression& part) {
  const std::vector<Input> inputs = part.inputs();
  return !inputs.empty() && std::ranges::all_of(inputs, is_run_or_time) &&
         std::ranges::count(inputs, "time", &Input::name) < 2;
}

}  // namespace

class Changes::Limits {
 public:
  struct Ends {
    Expression low, high;
  };

  // With `all_parts`, whatever tells places or parts apart is taken to change as well.
  Limits(const Changes& changes, const Box* box, bool all_parts)
      : changes_(changes), box_(box), all_parts_(all_parts) {}

  // Whether anything so far had more than one value.
  bool has_changed() const { return has_changed_; }

  Expression settled(const Expression& test) {
    const Node& node = test.root();
    if (node.op == kBracketed) return settled(Expression(node.operands[0]));
    if (is_steady(test, true)) return {};
    if (is_about_when(test)) return outcome_of(test) ? Expression() : unsettled();
    if (node.op == kAnd || node.op == kOr || node.op == kNot)
      return Expression::all_of(
          {std::from_range, tests_in(test) | std::views::transform(std::bind_front(&Limits::settled, this))});
    const Expression left(node.operands.front()), right(node.operands.back());
    // spell_out_tables() divides by a table that shuts.
    const Expression tested(left.root().op == kDivide && !left.root().span.source ? left.root().operands[1]
                                                                                  : left.shared_root());
    if (node.op == kIsNan && tested.root().op == kLookup)
      return cells_of(tested).has_moving_gaps ? unsettled() : Expression();
    const bool times_move = moves_with(node, "time");
    const Ends a = of(left, times_move), b = of(right, times_move);
    std::vector ways{Expression::of(kIsNan, {left}), Expression::of(kIsNan, {right})};
    if (node.op == kIsNan) ways.push_back(apply(kLessEqual, a.low, a.high));
    if (node.op == kLess || node.op == kLessEqual)
      ways.insert(ways.end(), {apply(node.op, a.high, b.low),
                               apply(node.op == kLess ? kLessEqual : kLess, b.high, a.low)});
    return Expression::any_of(ways);
  }

  // Of a test that is about when a pair lies, if it never changes.
  std::optional<bool> outcome_of(const Expression& test) const {
    const TimeSet& times = extent_of(test).times;
    const std::optional<TimeSet> passing = times_where(test, *changes_.plan_.timeline, times, 0);
    if (!passing || (!passing->empty() && passing != times)) return std::nullopt;
    return !passing->empty();
  }

  Range range_of(const Expression& value) {
    const auto [low, high] = of(value, true);
    return {estimate(low.root(), changes_.known_).range.low,
            estimate(high.root(), changes_.known_).range.high};
  }

 private:
  struct Cells {
    Range range{kInfinity, -kInfinity};
    bool has_moving_gaps =
        false;  // Whether it is NaN for some events that it would have a number for at another time.
  };

  const Extent& extent_of(const Expression& part) const {
    return changes_
        .extents_[part.uses(expr::Subject::kPrompt) && !part.uses(expr::Subject::kDelayed) ? 0 : 1];
  }

  Expression unsettled() {
    has_changed_ = true;
    return never();
  }

  Ends between(Range range) {
    has_changed_ |= range.low != range.high;
    const Expression low = number(range.low);
    return {low, range.low == range.high ? low : number(range.high)};
  }

  bool may_name_a_part(const Input& input) const {
    const Schema& schema = changes_.plan_.schema();
    const auto field = std::ranges::find(schema, input.name, &Field::name);
    return is_position(input) || (field != schema.end() && !is_float(field->type) && is_users_column(input));
  }

  // Whether it has a table, or a condition within a number, that does.
  bool tells_parts_apart(const expr::NodePtr& node) const {
    if (node->op == kLookup || node->is_condition())
      return std::ranges::any_of(Expression(node).inputs(), std::bind_front(&Limits::may_name_a_part, this));
    return std::ranges::any_of(node->operands, std::bind_front(&Limits::tells_parts_apart, this));
  }

  bool is_steady(const Expression& part, bool times_move) const {
    return !reads(part, "run") && !(times_move && moves_with(part.root(), "time")) &&
           !(box_ && reads_place(part)) && !(all_parts_ && tells_parts_apart(part.shared_root()));
  }

  // Times don't move within a difference of two.
  Ends of(const Expression& value, bool times_move) {
    const Node& node = value.root();
    times_move = times_move && moves_with(node, "time");
    if (is_steady(value, times_move)) return {value, value};
    if (is_about_when(value) && !reads(value, "time")) {
      const std::vector<double> values = values_by_run(value, extent_of(value).runs);
      if (std::ranges::any_of(values, [](double each) { return std::isnan(each); })) return between(kUnknown);
      return between({std::ranges::min(values), std::ranges::max(values)});
    }
    if (node.is_condition()) {
      if (box_ && is_about_position(value) && !expr::can_fail(settled(value))) return {value, value};
      const std::optional<bool> outcome = is_about_when(value) ? outcome_of(value) : std::nullopt;
      return between({outcome.value_or(false) ? 1.0 : 0.0, outcome.value_or(true) ? 1.0 : 0.0});
    }
    if (node.op == kInput) return between(range_of_input(value));
    if (node.op == kLookup) return between(cells_of(value).range);
    const Ends first = of(Expression(node.operands.front()), times_move);
    if (node.op == kMultiply && is_same(Expression(node.operands[0]), Expression(node.operands[1])))
      return squared(first);
    const Ends ends = combined(
        node.op, first, node.operands.size() == 1 ? first : of(Expression(node.operands.back()), times_move));
    return ends.low.root().size + ends.high.root().size > expr::kMaxNodes ? between(kUnknown) : ends;
  }

  Range range_of_input(const Expression& value) const {
    const Input& input = value.root().input;
    if (input.name == "time") {
      const TimeSet& times = extent_of(value).times;
      return {static_cast<double>(times.front().start), static_cast<double>(times.back().end - 1)};
    }
    if (is_position(input)) return (*box_)[input.name[0] - 'x'];
    auto reach = [&](size_t axis) { return std::max(-(*box_)[axis].low, (*box_)[axis].high); };
    const Range known = estimate(value.root(), changes_.known_).range;
    return {known.low, std::min(known.high, std::hypot(reach(0), reach(1),
                                                       input.source == expr::Source::kR ? reach(2) : 0))};
  }

  static bool is_one(const Ends& ends) { return ends.low.shared_root() == ends.high.shared_root(); }

  // For a function that only rises or falls with each operand.
  static Ends at_corners(Op op, const Ends& a, const Ends& b) {
    const Expression first = apply(op, a.low, b.low);
    Ends ends{first, first};
    auto add = [&](const Expression& corner) {
      ends = {apply(kMin, ends.low, corner), apply(kMax, ends.high, corner)};
    };
    if (!is_one(a)) add(apply(op, a.high, b.low));
    if (!is_one(b)) add(apply(op, a.low, b.high));
    if (!is_one(a) && !is_one(b)) add(apply(op, a.high, b.high));
    return ends;
  }

  static Ends magnitude(const Ends& a) {
    return {apply(kMax, apply(kMax, a.low, Expression::of(kNegate, {a.high})), number(0)),
            apply(kMax, Expression::of(kNegate, {a.low}), a.high)};
  }

  // NaN if they lie on both sides of 0.
  static Ends of_one_sign(const Ends& a) {
    if (is_one(a)) return a;
    const Expression spoiler =
        apply(kMultiply, number(0), Expression::of(kSqrt, {apply(kMultiply, a.low, a.high)}));
    return {apply(kAdd, a.low, spoiler), a.high};
  }

  Ends combined(Op op, const Ends& a, const Ends& b) {
    switch (op) {
      case kNegate:
        return {Expression::of(op, {a.high}), Expression::of(op, {a.low})};
      case kFloor:
      case kSqrt:
      case kExp:
      case kLog:
      case kLog10:
        return {Expression::of(op, {a.low}), Expression::of(op, {a.high})};
      case kAbs:
        return magnitude(a);
      case kSin:
      case kCos:
        return between({-1, 1});
      case kAdd:
      case kMin:
      case kMax:
        return {apply(op, a.low, b.low), apply(op, a.high, b.high)};
      case kSubtract:
        return {apply(op, a.low, b.high), apply(op, a.high, b.low)};
      case kMultiply:
        return at_corners(op, a, b);
      case kDivide:
      case kFloorDivide:
        return at_corners(op, a, of_one_sign(b));
      case kPower:
        return is_one(b) && b.low.root().op == kNumber && b.low.root().number.real == 2
                   ? squared(a)
                   : at_corners(op, of_one_sign(a), b);
      case kModulo:
        return {apply(kMin, b.low, number(0)), apply(kMax, b.high, number(0))};
      case kNumber:
      case kInput:
      case kAnd:
      case kOr:
      case kNot:
      case kLess:
      case kLessEqual:
      case kEqual:
      case kNotEqual:
      case kLessOrGreater:
      case kBitAnd:
      case kBitOr:
      case kBitNot:
      case kShiftLeft:
      case kShiftRight:
      case kIsNan:
      case kInt:
      case kAsin:
      case kAcos:
      case kAtan:
      case kTanh:
      case kAtan2:
      case kWhere:
      case kLineDistance:
      case kLookup:
      case kBracketed:
        break;
    }
    return between(kUnknown);
  }

  static Ends squared(const Ends& a) {
    const auto [low, high] = magnitude(a);
    return {apply(kPower, low, number(2)), apply(kPower, high, number(2))};
  }

  // Which keys or bins of a table events in scope can meet, along one of its operands.
  std::vector<bool> met_along(const Node& lookup, size_t index) {
    const expr::Lookup& table = *lookup.table;
    const Expression value(lookup.operands[index]);
    const std::string& column = value.root().input.name;
    const Range range = Limits(changes_, box_, false).range_of(value);
    std::vector<bool> met;
    if (index < table.keys.size()) {
      const expr::Keys& keys = table.keys[index];
      for (const auto [first, last] : std::views::zip(keys.first, keys.last))
        met.push_back(column != "run" &&
                      !(static_cast<double>(last) < range.low || range.high < static_cast<double>(first)));
      if (column == "run")
        for (const uint32_t run : extent_of(value).runs)
          if (const size_t key = keys.find(run); key < keys.size()) met[key] = true;
      return met;
    }
    const expr::Edges& edges = table.axes[index - table.keys.size()];
    auto time_at = [&](size_t edge) {
      return edges.whole.empty()
                 ? static_cast<Nanos>(std::clamp(std::ceil(edges.real[edge]), -0x1p62, 0x1p62))
                 : static_cast<Nanos>(
                       std::clamp<expr::Wide>(edges.whole[edge], kAllTime.start + 1, kAllTime.end));
    };
    for (size_t bin = 0; bin < edges.bins(); ++bin)
      met.push_back(column == "time"
                        ? !reaching(extent_of(value).times, time_at(bin), time_at(bin + 1) - 1).empty()
                        : !(edges.real[bin + 1] <= range.low || range.high < edges.real[bin]));
    return met;
  }

  Cells cells_of(const Expression& lookup) {
    const Node& node = lookup.root();
    const expr::Lookup& table = *node.table;
    std::vector<std::pair<size_t, size_t>> cells(1);  // Each one's index, and its index along what is steady.
    for (size_t index = 0; index < node.operands.size(); ++index) {
      const std::vector<bool> met = met_along(node, index);
      const bool stays = is_steady(Expression(node.operands[index]), true);
      for (const auto& [cell, place] : std::exchange(cells, {}))
        for (size_t step = 0; step < met.size(); ++step)
          if (met[step])
            cells.emplace_back(cell * met.size() + step, stays ? place * met.size() + step : place);
    }
    const auto& all = changes_.plan_.search().shutting_tables;
    const auto shutting = std::ranges::find(
        all, node.table, [](const ShuttingTable& each) { return each.lookup.root().table; });
    Cells found;
    std::map<size_t, bool> gaps;
    for (const auto& [cell, place] : cells) {
      if (!table.listed.empty() && !table.listed[cell / (table.values.size() / table.listed.size())])
        continue;
      const double value =
          shutting != all.end() && shutting->shuts(table.values[cell]) ? NAN : table.values[cell];
      found.range = {std::fmin(found.range.low, value), std::fmax(found.range.high, value)};
      found.has_moving_gaps |= gaps.try_emplace(place, std::isnan(value)).first->second != std::isnan(value);
    }
    if (found.range.low > found.range.high) found.range = kUnknown;
    return found;
  }

  const Changes& changes_;
  const Box* box_;
  const bool all_parts_;
  bool has_changed_ = false;
};

Changes::Changes(const Plan& plan, const TimeSet& prompts) : plan_(plan), extents_{{{prompts}, {prompts}}} {
  const Expression cut = plan.search().pair_cut();
  for (const Input& input : cut.inputs() | std::views::take(kMostKnown))
    known_[input] = expr::implied(cut, input);
  for (const expr::Subject member : {expr::Subject::kPrompt, expr::Subject::kDelayed})
    for (const expr::Source source : {expr::Source::kR, expr::Source::kRho})
      known_[{source, member}] = expr::implied(cut, {source, member});
  TimeSet reached;
  for (const auto& [start, end] : prompts) extend(reached, {start, shifted(end, plan.span().high)});
  reached = common_times(reached, recorded_time(*plan.timeline));
  if (plan.search().scope_of != SearchSpec::ScopeOf::kBoth &&
      static_cast<double>(total_time(reached)) >
          (1 + kSlightShare) * static_cast<double>(total_time(prompts)))
    extents_[1].times = std::move(reached);
  for (auto& [times, runs] : extents_)
    for (const Timeline::Run& run : plan.timeline->runs)
      if (!common_times(run.recorded, times).empty()) runs.push_back(run.number);
}

std::optional<Expression> Changes::settled(const Expression& test, const Box* box) const {
  if (extents_[0].times.empty()) return std::nullopt;
  if (!is_corrected_by_place(test)) box = nullptr;
  Limits limits(*this, box, false);
  limits.settled(test);
  if (!limits.has_changed()) return std::nullopt;
  return Limits(*this, box, true).settled(test);
}

Expression Changes::at_middle(const Expression& cut) const {
  Limits limits(*this, nullptr, false);
  return with_parts_replaced(cut, [&](const Expression& part) -> std::optional<Expression> {
    const std::vector<Input> inputs = part.inputs();
    if (std::ranges::none_of(inputs, is_run_or_time)) return part;
    if (!is_about_when(part) && part.root().op != kLookup) return std::nullopt;
    if (part.root().is_condition()) {
      const std::optional<bool> outcome = limits.outcome_of(part);
      return !outcome ? part : *outcome ? Expression() : never();
    }
    const Range range = extents_[0].times.empty() ? Range{1, 1} : limits.range_of(part);
    return number(std::midpoint(range.low, range.high));
  });
}

}  // namespace corrow
