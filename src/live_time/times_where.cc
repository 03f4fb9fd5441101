// The times are cut into pieces, on each of which every part of the cut is constant, or only rises or only
// falls. Wherever such a value enters a step function, bisection finds the steps.
#include "live_time/times_where.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <ranges>

#include "expr/lookup.h"
#include "expr/program.h"
#include "index/times.h"
#include "live_time/run_starts.h"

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

  TimeSet passing(const Expression& cut) const {
    const std::vector starts(std::from_range, pieces_ | std::views::transform(&Interval::start));
    TimeSet times;
    for (const auto& [piece, passes] :
         std::views::zip(pieces_, values_at({cut, expr::Layout::of(kWhen)}, starts)))
      if (passes != 0) extend(times, piece);
    return times;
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
           std::views::zip(firsts, lasts, values_at(program, firsts), values_at(program, lasts))) {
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

  // For a probe whose prompt is at each of `prompts`. A float is given by its bits.
  std::vector<Wide> values_at(const expr::Program& program, std::span<const Nanos> prompts) const {
    std::array<std::vector<Nanos>, expr::kSubjects> times;
    std::array<std::vector<uint32_t>, expr::kSubjects> runs;
    std::vector<expr::Values> inputs;
    for (const expr::Input& input : program.inputs()) {
      const size_t subject = std::to_underlying(input.subject);
      const Nanos later = input.subject == expr::Subject::kDelayed ? dt_ : 0;
      auto own = prompts | std::views::transform([&](Nanos time) { return shifted(time, later); });
      if (input.name == "time") {
        times[subject].assign_range(own);
        inputs.push_back({times[subject].data()});
      } else {
        runs[subject].assign_range(own |
                                   std::views::transform([&](Nanos time) { return runs_.run_at(time); }));
        inputs.push_back({runs[subject].data()});
      }
    }
    std::vector<Wide> values(prompts.size());
    if (program.type() != Type::kFloat64) {
      program.evaluate(inputs, values);
      return values;
    }
    std::vector<double> reals(prompts.size());
    program.evaluate(inputs, reals);
    std::ranges::transform(reals, values.begin(), [](double real) {
      return std::isnan(real) ? -1 : std::bit_cast<int64_t>(real + 0.0);
    });
    return values;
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
  return pieces.passing(cut);
}

std::vector<double> values_by_run(const Expression& value, std::span<const uint32_t> runs) {
  const expr::Program program(value, expr::Layout::of(kWhen));
  std::vector<double> values(runs.size());
  program.evaluate(std::vector(program.inputs().size(), expr::Values{runs.data()}), values);
  return values;
}

}  // namespace corrow
