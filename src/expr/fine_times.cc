#include "expr/fine_times.h"

#include <algorithm>
#include <cmath>
#include <format>

#include "expr/suggest.h"

namespace corrow::expr {
namespace {

// Each `abs` doubles the limits.
constexpr size_t kMostSteps = 4 * kMaxNodes;

bool is_time(const Node& node) {
  return node.op == Op::kInput && (node.input.source == Source::kDt ||
                                   (node.input.source == Source::kColumn && node.input.name == "time"));
}

bool reads_time(const Node& node) {
  return is_time(node) ||
         std::ranges::any_of(node.operands, [](const NodePtr& operand) { return reads_time(*operand); });
}

bool is_same_input(const Node& left, const Node& right) {
  return left.op == Op::kInput && right.op == Op::kInput && left.input == right.input;
}

// To the nearest picosecond, where a float64 has room for them.
double fraction_of(double nanoseconds) {
  return std::abs(nanoseconds) < 1e12 ? std::fmod(std::round(nanoseconds * 1000), 1000) / 1000 : 0;
}

struct Constant {
  double value = 1;
  bool in_picoseconds = false;  // It, or one of its factors, was written so.

  static Constant of(const Node& number) { return {number.number.real, number.span.text().ends_with("ps")}; }
  Constant operator*(const Constant& other) const {
    return {value * other.value, in_picoseconds || other.in_picoseconds};
  }
  Constant operator/(const Constant& other) const {
    return {value / other.value, in_picoseconds || other.in_picoseconds};
  }
};

// A sum of constants. They stay apart, so that a date doesn't swallow half a nanosecond beside it.
using Level = std::vector<Constant>;

Constant total(const Level& level) {
  return std::ranges::fold_left(level, Constant{0}, [](const Constant& sum, const Constant& part) {
    return Constant{sum.value + part.value, sum.in_picoseconds || part.in_picoseconds};
  });
}

Level divided(Level level, const Constant& divisor) {
  for (Constant& part : level) part = part / divisor;
  return level;
}

// That some terms, each times its factor, add up to `level`.
struct Equation {
  struct Term {
    const Node* node;
    Constant factor;
  };
  std::vector<Term> terms;
  Level level;

  void add(const Node& node, const Constant& factor) {
    using enum Op;
    if (node.op == kNumber) return level.push_back(Constant::of(node) * factor * Constant{-1});
    if (node.op == kNegate) return add(*node.operands[0], factor * Constant{-1});
    if (node.op == kAdd || node.op == kSubtract) {
      add(*node.operands[0], factor);
      return add(*node.operands[1], factor * Constant{node.op == kAdd ? 1.0 : -1.0});
    }
    if (node.op == kMultiply || node.op == kDivide) {
      const Node &left = *node.operands[0], &right = *node.operands[1];
      if (right.op == kNumber)
        return add(left, node.op == kDivide ? factor / Constant::of(right) : factor * Constant::of(right));
      if (left.op == kNumber && node.op == kMultiply) return add(right, factor * Constant::of(left));
    }
    const auto same =
        std::ranges::find_if(terms, [&](const Term& t) { return is_same_input(*t.node, node); });
    if (same == terms.end()) return terms.push_back({&node, factor});
    same->factor = total({same->factor, factor});
  }
};

std::optional<Constant> step_of(const Equation& sum);

// What a nanosecond changes it by at least, if it is linear in times between kinks and jumps.
std::optional<Constant> step_of(const Node& node) {
  using enum Op;
  if (is_time(node)) return Constant{};
  if (node.op != kAbs && node.op != kMin && node.op != kMax && node.op != kModulo) return std::nullopt;
  std::optional<Constant> least;
  for (const NodePtr& operand : node.operands) {
    if (operand->op == kNumber) continue;
    Equation sum;
    sum.add(*operand, {});
    const std::optional<Constant> step = step_of(sum);
    if (!step) return std::nullopt;
    if (!least || step->value < least->value) least = step;
  }
  if (node.op != kModulo || !least) return least;
  // With any other period, the phases fall between the nanoseconds.
  const Node& period = *node.operands[1];
  return period.op == kNumber && fraction_of(period.number.real / least->value) == 0 ? least : std::nullopt;
}

std::optional<Constant> step_of(const Equation& sum) {
  std::optional<Constant> least;
  for (const Equation::Term& term : sum.terms) {
    std::optional<Constant> step = step_of(*term.node);
    if (!step) return std::nullopt;
    *step = *step * term.factor;
    step->value = std::abs(step->value);
    if (!least || step->value < least->value) least = step;
  }
  return least;
}

// Wider slices may have edges between nanoseconds, as bins may.
bool slices_nanoseconds(const Node& value, double width) {
  Equation sum;
  sum.add(value, {});
  const std::optional<Constant> step = step_of(sum);
  return step && std::abs(width) < step->value;
}

// Finds the times, in nanoseconds, at which an equation holds.
class Solver {
 public:
  static std::vector<Level> times_at(const Equation& equation) {
    Solver solver;
    solver.solve(equation);
    return std::move(solver.found_);
  }

 private:
  void solve(const Equation& equation) {
    if (++steps_ > kMostSteps) return;
    if (equation.terms.size() == 1)
      return invert(*equation.terms[0].node, divided(equation.level, equation.terms[0].factor));
    if (const std::optional<Constant> step = step_of(equation))
      found_.push_back(divided(equation.level, *step));
  }

  void solve(const Node& node, Level level) {
    Equation equation{.level = std::move(level)};
    equation.add(node, {});
    solve(equation);
  }

  void invert(const Node& node, const Level& level) {
    using enum Op;
    if (is_time(node)) return found_.push_back(level);
    if (node.operands.empty()) return;
    const Node &left = *node.operands.front(), &right = *node.operands.back();
    const Constant whole = total(level);
    const double value = whole.value;
    const auto at = [&](const Node& operand, double there) {
      solve(operand, {{there, whole.in_picoseconds}});
    };
    const auto root = [&](double exponent) {
      at(left, std::pow(value, 1 / exponent));
      at(left, -std::pow(std::abs(value), 1 / exponent));
    };
    switch (node.op) {
      case kAbs:
        if (value < 0) return;
        solve(left, level);
        return solve(left, divided(level, {-1}));
      case kMin:
      case kMax:
      case kWhere:
        solve(*node.operands.rbegin()[1], level);
        return solve(right, level);
      case kInt:
        return solve(left, level);
      case kModulo:
        if (step_of(node)) solve(left, level);
        return;
      case kFloorDivide:
        if (right.op != kNumber || !slices_nanoseconds(left, right.number.real)) return;
        solve(left, {whole * Constant::of(right)});
        return solve(left, {whole * Constant::of(right), Constant::of(right)});
      case kFloor:
        if (!slices_nanoseconds(left, 1)) return;
        solve(left, {whole});
        return solve(left, {whole, Constant{}});
      case kMultiply:
        if (is_same_input(left, right)) root(2);
        return;
      case kDivide:
        if (left.op == kNumber) solve(right, {Constant::of(left) / whole});
        return;
      case kPower:
        if (right.op == kNumber) root(right.number.real);
        if (left.op == kNumber) at(right, std::log(value) / std::log(left.number.real));
        return;
      case kSqrt:
        if (value >= 0) at(left, value * value);
        return;
      case kExp:
        return at(left, std::log(value));
      case kLog:
        return at(left, std::exp(value));
      case kLog10:
        return at(left, std::pow(10, value));
        // clang-format off
      case kNumber: case kInput: case kAnd: case kOr: case kNot: case kLess: case kLessEqual: case kEqual:
      case kNotEqual: case kLessOrGreater: case kAdd: case kSubtract: case kNegate: case kBitAnd:
      case kBitOr: case kBitNot: case kShiftLeft: case kShiftRight: case kIsNan: case kSin: case kCos:
      case kAsin: case kAcos: case kAtan: case kTanh: case kAtan2: case kLineDistance: case kLookup:
        break;
        // clang-format on
    }
  }

  std::vector<Level> found_;
  size_t steps_ = 0;
};

bool asks_for_fraction(const Level& nanoseconds) {
  double fraction = 0;
  bool is_meant = false;
  for (const Constant& part : nanoseconds) {
    fraction += fraction_of(part.value);
    is_meant |= fraction_of(part.value) != 0 && (std::abs(part.value) < 1000 || part.in_picoseconds);
  }
  return is_meant && fraction_of(fraction) != 0;
}

}  // namespace

void refuse_limit_finer_than_times(const Node& comparison) {
  if (!reads_time(comparison)) return;
  Equation equation;
  equation.add(*comparison.operands[0], {1});
  equation.add(*comparison.operands[1], {-1});
  for (const Level& limit : Solver::times_at(equation))
    if (asks_for_fraction(limit))
      comparison.span.refuse(
          std::format("this sets a limit at {:.3f} ns, which is not a whole number of nanoseconds, as times "
                      "are. Round it, or cut on a column that has the finer times.",
                      total(limit).value));
}

std::optional<double> uneven_bin_width(const Node& value, const Edges& edges) {
  if (!reads_time(value)) return std::nullopt;
  Equation equation;
  equation.add(value, {});
  equation.level.emplace_back();
  Level before;
  for (const double edge : edges.real) {
    equation.level.back() = {edge};
    std::vector<Level> times = Solver::times_at(equation);
    Level here = times.empty() ? Level() : std::move(times.front());
    if (!here.empty() && here.size() == before.size()) {
      double width = 0;
      for (size_t part = 0; part < here.size(); ++part) width += here[part].value - before[part].value;
      width = std::abs(width);
      if (width < kLeastFreeBinWidth && (width < 0.5 || fraction_of(width) != 0)) return width;
    }
    before = std::move(here);
  }
  return std::nullopt;
}

}  // namespace corrow::expr
