// The times are cut into pieces, on each of which every part of the cut is constant, or only rises or only
// falls. Wherever such a value enters a step function, bisection finds the steps.
#include "live_time/times_where.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <ranges>

#include "expr/estimate.h"
#include "expr/function_ranges.h"
#include "expr/lookup.h"
#include "expr/program.h"
#include "index/times.h"
#include "live_time/gates.h"
#include "live_time/run_starts.h"
#include "search/spec/implication.h"
#include "search/spec/table_values.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Node;
using expr::Op;
using expr::Wide;

constexpr size_t kMostPieces = 1 << 21;

const Schema kWhen{{"time", Type::kInt64}, {"run", Type::kUInt32}};

Expression number(double value) { return Expression::of(expr::Number::of(value)); }

class Pieces {
 public:
  enum Shape : uint8_t { kConstant, kMonotonic, kUnknown };

  Pieces(const Timeline& timeline, const TimeSet& times, Nanos dt)
      : runs_(timeline), dt_(dt), pieces_(times) {
    std::vector<Nanos> starts;
    for (const Nanos start : runs_.all() | std::views::keys)
      starts.insert(starts.end(), {start, shifted(start, -dt)});
    cut_at(std::move(starts));
  }

  // Cuts the pieces as far as `whole` needs, and says what it then is on each.
  Shape follow(const Expression& whole) {
    const Node& node = whole.root();
    if (node.op == Op::kInput) return node.input.name == "time" ? kMonotonic : kConstant;
    std::vector<size_t> moving;
    for (size_t index = 0; index < node.operands.size(); ++index) {
      const Shape shape = follow(Expression(node.operands[index]));
      if (shape == kUnknown) return kUnknown;
      if (shape == kMonotonic) moving.push_back(index);
    }
    if (node.op == Op::kLookup)
      return std::ranges::all_of(moving, [&](size_t index) { return cut_at_cells(node, index); }) ? kConstant
                                                                                                  : kUnknown;
    auto has_few_steps = [&](size_t index) { return cut_at_steps(Expression(node.operands[index])); };
    if (moving.size() > 1) std::erase_if(moving, has_few_steps);
    if (moving.size() != 1) return moving.empty() ? kConstant : kUnknown;
    return follow_one(whole, moving.front());
  }

  const std::vector<Interval>& all() const { return pieces_; }
  // On each piece, of a value that is constant there.
  std::vector<double> values_of(const Expression& value) const {
    return values_at<double>({value, expr::Layout::of(kWhen)},
                             std::vector(std::from_range, pieces_ | std::views::transform(&Interval::start)));
  }

 private:
  // For a node of which only that operand is not constant.
  Shape follow_one(const Expression& whole, size_t index) {
    using enum Op;
    const Node& node = whole.root();
    const Expression value(node.operands[index]), left(node.operands.front()), right(node.operands.back());
    auto given = [](bool is_cut, Shape shape) { return is_cut ? shape : kUnknown; };
    switch (node.op) {
      case kAdd:
      case kSubtract:
      case kMultiply:
      case kNegate:
      case kMin:
      case kMax:
      case kFloor:
      case kExp:
        return kMonotonic;
      case kDivide:
      case kFloorDivide:
      case kAbs:
      case kSqrt:
      case kLog:
      case kLog10:
        return given(cut_where_equal(value, number(0)), kMonotonic);
      case kLess:
      case kLessEqual:
      case kEqual:
      case kNotEqual:
      case kLessOrGreater:
        return given(cut_where_equal(left, right), kConstant);
      case kIsNan:
        return given(cut_at_steps(whole), kConstant);
      case kSin:
      case kCos:
        return given(cut_at_steps(Expression::of(kFloorDivide, {value, number(std::numbers::pi / 2)})),
                     kMonotonic);
      case kPower:
        if (index == 0) return given(cut_where_equal(value, number(0)), kMonotonic);
        break;
      case kModulo:
        if (index == 0) return given(cut_at_steps(Expression::of(kFloorDivide, {left, right})), kMonotonic);
        break;
      case kNumber:
      case kInput:
      case kAnd:
      case kOr:
      case kNot:
      case kBitAnd:
      case kBitOr:
      case kBitNot:
      case kShiftLeft:
      case kShiftRight:
      case kInt:
      case kAsin:
      case kAcos:
      case kAtan:
      case kTanh:
      case kAtan2:
      case kWhere:
      case kLineDistance:
      case kLookup:
        break;
    }
    return given(cut_at_steps(value), kConstant);
  }

  bool cut_where_equal(const Expression& left, const Expression& right) {
    return cut_at_steps(Expression::of(Op::kLess, {left, right})) &&
           cut_at_steps(Expression::of(Op::kLessEqual, {left, right}));
  }

  bool cut_at_cells(const Node& lookup, size_t index) {
    const Expression value(lookup.operands[index]);
    if (index < lookup.table->keys.size()) return cut_at_steps(value);
    const expr::Edges& edges = lookup.table->axes[index - lookup.table->keys.size()];
    if (const expr::Input& input = value.root().input; input.name == "time") {
      if (pieces_.size() + edges.bins() > kMostPieces) return false;
      std::vector<Nanos> starts;
      for (size_t edge = 0; edge <= edges.bins(); ++edge)
        starts.push_back(static_cast<Nanos>(std::clamp<Wide>(
            (edges.whole.empty() ? static_cast<Wide>(std::clamp(std::ceil(edges.real[edge]), -0x1p64, 0x1p64))
                                 : edges.whole[edge]) -
                later_by(input),
            kAllTime.start, kAllTime.end)));
      return cut_at(std::move(starts)), true;
    }
    expr::Cells bins{std::vector<double>(edges.bins())};
    std::ranges::iota(bins.real, 0);
    const auto table = std::make_shared<expr::Lookup>("bins", std::vector<expr::Keys>(), std::vector{edges},
                                                      std::move(bins));
    return cut_at_steps(Expression::of(Op::kLess, {value, Expression::of(edges[0])})) &&
           cut_at_steps(look_up(table, {value}, {}));
  }

  // For a value that never returns to an earlier one within a piece. False if it has too many steps.
  bool cut_at_steps(const Expression& value) {
    const expr::Program program(value, expr::Layout::of(kWhen));
    std::vector<Nanos> firsts, lasts, steps;
    for (const auto& [start, end] : pieces_) firsts.push_back(start), lasts.push_back(end - 1);
    while (!firsts.empty()) {
      std::vector<Nanos> next_firsts, next_lasts;
      for (const auto [first, last, before, after] :
           std::views::zip(firsts, lasts, bits_at(program, firsts), bits_at(program, lasts))) {
        if (before == after) continue;
        if (first + 1 == last) {
          steps.push_back(last);
          continue;
        }
        next_firsts.insert(next_firsts.end(), {first, std::midpoint(first, last)});
        next_lasts.insert(next_lasts.end(), {std::midpoint(first, last), last});
      }
      if (pieces_.size() + steps.size() + next_firsts.size() / 2 > kMostPieces) return false;
      firsts = std::move(next_firsts), lasts = std::move(next_lasts);
    }
    cut_at(std::move(steps));
    return true;
  }

  void cut_at(std::vector<Nanos> starts) {
    std::ranges::sort(starts);
    auto next = starts.begin();
    for (auto [start, end] : std::exchange(pieces_, {})) {
      for (; next != starts.end() && *next < end; ++next)
        if (*next > start) pieces_.push_back({std::exchange(start, *next), *next});
      pieces_.push_back({start, end});
    }
  }

  Nanos later_by(const expr::Input& input) const {
    return input.subject == expr::Subject::kDelayed ? dt_ : 0;
  }

  // For a probe whose prompt is at each of `prompts`.
  template <class Value>
  std::vector<Value> values_at(const expr::Program& program, std::span<const Nanos> prompts) const {
    std::array<std::vector<Nanos>, expr::kSubjects> times;
    std::array<std::vector<uint32_t>, expr::kSubjects> runs;
    std::vector<expr::Values> inputs;
    for (const expr::Input& input : program.inputs()) {
      const size_t subject = std::to_underlying(input.subject);
      auto own = prompts | std::views::transform([&](Nanos time) { return shifted(time, later_by(input)); });
      if (input.name == "time") {
        times[subject].assign_range(own);
        inputs.push_back({times[subject].data()});
      } else {
        runs[subject].assign_range(own |
                                   std::views::transform([&](Nanos time) { return runs_.run_at(time); }));
        inputs.push_back({runs[subject].data()});
      }
    }
    std::vector<Value> values(prompts.size());
    program.evaluate(inputs, values);
    return values;
  }

  // The same exactly. A float is given by its bits.
  std::vector<Wide> bits_at(const expr::Program& program, std::span<const Nanos> prompts) const {
    if (program.type() != Type::kFloat64) return values_at<Wide>(program, prompts);
    return {std::from_range, values_at<double>(program, prompts) | std::views::transform([](double real) {
                               return std::isnan(real) ? -1 : std::bit_cast<int64_t>(real + 0.0);
                             })};
  }

  const RunStarts runs_;
  const Nanos dt_;
  std::vector<Interval> pieces_;
};

}  // namespace

std::optional<TimeSet> times_where(const Expression& cut, const Timeline& timeline, const TimeSet& times,
                                   Nanos dt) {
  Pieces pieces(timeline, times, dt);
  if (pieces.follow(cut) != Pieces::kConstant) return std::nullopt;
  TimeSet passing;
  for (const auto& [piece, passes] : std::views::zip(pieces.all(), pieces.values_of(cut)))
    if (passes != 0) extend(passing, piece);
  return passing;
}

TimeSet times_possible(const Expression& cut, expr::Assumptions known, const Timeline& timeline,
                       const TimeSet& times, Nanos dt) {
  Pieces pieces(timeline, times, dt);
  std::vector<Expression> settings;
  auto stand_in = [](size_t setting) { return expr::Input::column(std::format("#{}", setting)); };
  const Expression rest = with_parts_replaced(
      with_maps_open(cut, known), [&](const Expression& part) -> std::optional<Expression> {
        if (!has_settings(part)) return part;
        if (!is_gate(part)) return std::nullopt;
        const size_t index =
            std::ranges::find_if(settings, std::bind_front(is_same, part)) - settings.begin();
        if (index == settings.size() && pieces.follow(part) != Pieces::kConstant) return std::nullopt;
        if (index == settings.size()) settings.push_back(part);
        return expression_of(stand_in(index));
      });

  const expr::Estimator estimator(rest);
  std::vector<expr::Estimate> inputs;
  for (const expr::Input& input : estimator.inputs())
    inputs.push_back(estimate(expression_of(input).root(), known));
  std::vector<std::pair<size_t, std::vector<double>>> columns;  // Of each setting: its input, and its values.
  for (const auto& [index, setting] : std::views::enumerate(settings))
    columns.emplace_back(std::ranges::find(estimator.inputs(), stand_in(index)) - estimator.inputs().begin(),
                         pieces.values_of(setting));
  TimeSet possible;
  for (const auto& [index, piece] : std::views::enumerate(pieces.all())) {
    bool has_pole = false;
    for (const auto& [input, values] : columns) {
      const double value = values[index];
      inputs[input] = std::isnan(value) ? expr::Estimate{expr::ValueSet().hull()}
                                        : expr::Estimate{expr::widened({value, value}), false};
      has_pole |= value == 0 || std::isinf(value);
    }
    if (!estimator([&](size_t input) { return inputs[input]; }).can_be(true)) continue;
    for (const size_t input : columns | std::views::keys | std::views::take(has_pole ? columns.size() : 0))
      known[estimator.inputs()[input]] =
          inputs[input].nan ? expr::ValueSet{.nan = true} : expr::ValueSet{{inputs[input].range}};
    if (!has_pole || may_pass(rest, known)) extend(possible, piece);
  }
  return possible;
}

}  // namespace corrow
