#include "expr/exact.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <functional>
#include <numeric>
#include <ranges>
#include <utility>

#include "expr/on_table.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

// A Quad holds float64 seconds times 10^9 exactly, and any decimal time to well within this many nanoseconds.
constexpr double kQuadError = 0x1p-44;
constexpr double kLargestWhole = 0x1p126;

// Those of `table` that `cut` would round.
void refuse_large_integers(const Program& cut, const Table& table) {
  constexpr auto kExact = static_cast<Wide>(kExactInFloat), kNull = std::numeric_limits<Wide>::max();
  for (const Conversion& each : cut.conversions()) {
    const auto [program, values] = OnTable::of(each.integer, table);
    std::vector<Wide> integers(table.rows);
    program.evaluate(values, integers);
    for (const Wide integer : integers)
      if (integer != kNull && (integer > kExact || integer < -kExact))
        each.whole.refuse(std::format(
            "{0} is {1}, which a float would round. First subtract an offset from it, as in "
            "`big - offset + fraction`, or keep to integers, as in `big % 10**9`. If rounding will do, write "
            "`({2}) * 1.0`. Only in the sum that makes `time` may it stand beside a float.",
            quote(each.integer.text()), integer, each.integer.text()));
  }
}

// A value that came from floats, and the step between the values that they could have given.
template <class Real>
struct Measured {
  Real value = 0;
  double step = 0;
  double cancelled = 0;  // The size of what a difference took away, whose rounding errors remain.

  double size() const { return std::abs(static_cast<double>(value)); }
  double gross() const { return std::max(size(), cancelled); }
  // These four need a size below kLargestWhole.
  Wide nearest() const { return static_cast<Wide>(static_cast<Quad>(value) + (value < 0 ? -0.5 : 0.5)); }
  // No Quad is exactly 0.1.
  bool is_whole() const { return std::abs(static_cast<double>(nearest() - value)) <= gross() * 0x1p-104; }
  Wide floor() const { return nearest() - (!is_whole() && nearest() > value); }
  // Floats that tell all integers apart hold a whole number exactly.
  double step_as_integer() const { return step <= 1 && is_whole() ? 0 : step; }

  Measured operator-() const { return {-value, step, cancelled}; }
  Measured operator+(const Measured& other) const {
    return {value + other.value, std::max(step, other.step), std::max(gross(), other.gross())};
  }
  Measured operator*(const Measured& other) const {
    const double own = size(), others = other.size();
    return {value * other.value, std::max(step * others, other.step * own),
            std::max(cancelled * others, other.cancelled * own)};
  }
  Measured operator/(const Measured& other) const {
    const double others = other.size();
    return {value / other.value, std::max(step, other.step * size() / others) / others, cancelled / others};
  }
};

// A numerator for each row, or one for all, over one denominator.
template <class Real>
struct Fractions {
  bool exact = true;
  bool constant = false;
  std::vector<Wide> wholes;           // If exact.
  std::vector<Measured<Real>> reals;  // If not.
  Wide denominator = 1;

  Wide whole(size_t row) const { return wholes[constant ? 0 : row]; }
  Measured<Real> real(size_t row) const {
    return exact ? Measured<Real>{static_cast<Real>(whole(row))} : reals[constant ? 0 : row];
  }
  Measured<Real> quotient(size_t row) const {
    return denominator == 1 ? real(row) : real(row) / Measured<Real>{static_cast<Real>(denominator)};
  }
};

template <class Real>
class Evaluator {
 public:
  using Value = Fractions<Real>;
  using Row = Measured<Real>;
  explicit Evaluator(const ExactRows& rows) : rows_(rows) {}

  Value evaluate(const NodePtr& node) const {
    auto operand = [&](size_t i) { return evaluate(node->operands[i]); };
    switch (node->op) {
      case Op::kNumber:
        return constant(node->number);
      case Op::kInput:
        return input(node->input.name);
      case Op::kAdd:
        return sum(node, operand(0), operand(1));
      case Op::kSubtract:
        return sum(node, operand(0), multiply(*node, operand(1), fraction(-1)));
      case Op::kNegate:
        return multiply(*node, operand(0), fraction(-1));
      case Op::kMultiply:
        return multiply(*node, operand(0), operand(1));
      case Op::kDivide:
        return divide(*node, operand(0), operand(1));
      case Op::kFloor:
      case Op::kFloorDivide: {
        Value ratio = node->op == Op::kFloor ? operand(0) : divide(*node, operand(0), operand(1));
        if (ratio.exact) return round_down(std::move(ratio));
        return picked(node, ratio, ratio, [](size_t, Row a, Row) { return floor_of(a); });
      }
      case Op::kInt:
        return is_real(node->operands[0]) ? truncated(operand(0)) : operand(0);
      case Op::kModulo:
        return remainder(node, operand(0), operand(1));
      case Op::kAbs: {
        const Value only = operand(0);
        return picked(node, only, only, [](size_t, Row a, Row) { return a.value < 0 ? -a : a; });
      }
      case Op::kMin:
      case Op::kMax:
        return chosen(node, operand(0), operand(1),
                      [&](size_t, Row a, Row b) { return extreme_of(node->op, a, b); });
      case Op::kWhere:
        return chosen(node, operand(1), operand(2), [test = operand(0)](size_t row, Row a, Row b) {
          return test.real(row).value == 1 ? a : b;
        });
      case Op::kBitAnd:
      case Op::kBitOr:
      case Op::kBitNot:
        return with_steps_of(plainly(node), operands_of(*node));
      case Op::kShiftLeft:
      case Op::kShiftRight:
        return shifted(node, operand(0), operand(1));
      case Op::kPower: {
        const std::vector<Value> both = operands_of(*node);
        if (std::optional<Value> value = raise(*node, both[0], both[1])) return *value;
        return function_of(node, both);
      }
      case Op::kAtan2:
      case Op::kLineDistance:
      case Op::kLookup:
      case Op::kSqrt:
      case Op::kExp:
      case Op::kLog:
      case Op::kLog10:
      case Op::kSin:
      case Op::kCos:
      case Op::kAsin:
      case Op::kAcos:
      case Op::kAtan:
      case Op::kTanh:
        return function_of(node, operands_of(*node));
      case Op::kAnd:
      case Op::kOr:
      case Op::kNot:
      case Op::kLess:
      case Op::kLessEqual:
      case Op::kEqual:
      case Op::kNotEqual:
      case Op::kLessOrGreater:
      case Op::kIsNan:
        return plainly(node);  // True or false has no step.
    }
    std::unreachable();  // There is no default, so that a new operator doesn't compile without its rule.
  }

  static Value round_down(Value value) {
    if (value.denominator != 1)
      for (Wide& whole : value.wholes) whole = floor_divide(whole, value.denominator);
    value.denominator = 1;
    return value;
  }

 private:
  friend class Evaluator<double>;
  static constexpr bool kHasSteps = !std::is_same_v<Real, double>;

  std::vector<Value> operands_of(const Node& node) const {
    std::vector<Value> values;
    for (const NodePtr& operand : node.operands) values.push_back(evaluate(operand));
    return values;
  }

  bool is_real(const NodePtr& node) const {
    return OnTable::of(Expression(node), rows_.table).program.type() == Type::kFloat64;
  }

  // As in a cut, but for the parts that would pass a rounded fraction on as exact: `int`, and comparisons.
  Value plainly(const NodePtr& node) const {
    std::optional<Table> wider;
    const Expression rest =
        with_parts_replaced(Expression(node), [&](const Expression& part) -> std::optional<Expression> {
          const std::optional<Bytes>& values = exact_part(part.shared_root());
          if (!values) return std::nullopt;
          const Node& call = part.root();
          if (!wider) wider = rows_.table;
          const std::string name = std::format("`{}", wider->columns.size());  // No step can name it.
          wider->columns.push_back({{name, Type::kInt64}, *values});
          const Expression own(std::make_shared<Node>(
              Node{.op = Op::kInput, .input = Input::column(name), .span = call.span}));
          if (call.op != Op::kInt)
            return Expression::of(call.op, {own, Expression::of(Number::of(Wide{0}))}, call.span);
          return Expression::of(Op::kWhere, {Expression::of(Op::kIsNan, {part}), part, own}, call.span);
        });
    if (rest.inputs().empty()) return constant(Program::constant(rest));
    return column(evaluate_plainly(rest, wider ? *wider : rows_.table));
  }

  // An int64 for each row, if `node` is such a part. It is kept, since every operator above asks for it.
  const std::optional<Bytes>& exact_part(const NodePtr& node) const {
    if (const auto known = exact_parts_.find(node); known != exact_parts_.end()) return known->second;
    std::optional<Bytes> values;
    if (node->op == Op::kInt && is_real(node->operands[0]))
      values = integers(node);
    else if (std::ranges::contains(std::array{Op::kLess, Op::kLessEqual, Op::kEqual, Op::kNotEqual},
                                   node->op))
      values = signs(node);
    return exact_parts_[node] = std::move(values);
  }

  // What a call of `int` gives, or 0 where that is null.
  Bytes integers(const NodePtr& call) const {
    const Value value = evaluate(call);
    Column result{{"", Type::kInt64}, Bytes(rows_.table.rows * sizeof(int64_t), 0)};
    for (size_t row = 0; row < rows_.table.rows; ++row)
      if (const Measured<Real> real = value.real(row); real.size() < 0x1p63)
        result.values<int64_t>()[row] = static_cast<int64_t>(value.exact ? value.whole(row) : real.nearest());
    return std::move(result.data);
  }

  // The sign of the left side less the right, if a cut would take them as floats though they are exact.
  std::optional<Bytes> signs(const NodePtr& comparison) const {
    const auto is_float_column = [&](const Input& input) {
      return is_float(rows_.table.find(input.name)->field.type);
    };
    const auto is_worked_out = [&](const NodePtr& side) { return !side->operands.empty() && is_real(side); };
    if (std::ranges::any_of(Expression(comparison).inputs(), is_float_column) ||
        std::ranges::none_of(comparison->operands, is_worked_out))
      return std::nullopt;
    const std::vector<Value> sides = operands_of(*comparison);
    if (!std::ranges::all_of(sides, &Value::exact)) return std::nullopt;
    Column result{{"", Type::kInt64}, Bytes(rows_.table.rows * sizeof(int64_t), 0)};
    for (size_t row = 0; row < rows_.table.rows; ++row) {
      const auto times_other_denominator = [&](size_t side) {
        return static_cast<Quad>(sides[side].whole(row)) * static_cast<Quad>(sides[1 - side].denominator);
      };
      const Quad left = times_other_denominator(0), right = times_other_denominator(1);
      result.values<int64_t>()[row] = left < right ? -1 : left > right ? 1 : 0;
    }
    return std::move(result.data);
  }

  static Value truncated(Value value) {
    for (Wide& whole : value.wholes) whole /= value.denominator;
    for (size_t row = 0; row < value.reals.size(); ++row) {
      Measured<Real> real = value.quotient(row);
      if (!(real.size() < 0x1p63)) {
        value.reals[row] = {NAN};
        continue;
      }
      const double step = real.step_as_integer();
      // As in a cut, the float 0.3 times 10 is 3.
      if (real.step != 0 && real.size() < kExactInFloat) real.value = static_cast<double>(real.value);
      value.reals[row] = {static_cast<Real>(real.value < 0 ? -(-real).floor() : real.floor()), step};
    }
    value.denominator = 1;
    return value;
  }

  static Row floor_of(const Row& real) {
    return real.size() < kLargestWhole ? Row{static_cast<Real>(real.floor())} : real;
  }

  static Row rest_of(const Row& real, const Row& divisor) {
    const Row ratio = real / divisor;
    return ratio.size() < kLargestWhole && ratio.is_whole() ? Row{} : real + -(divisor * floor_of(ratio));
  }

  // What remains of a large fraction, as in `ticks * 2.5 % 1000`, is just the digits that a float64 lacks.
  Value remainder(const NodePtr& node, const Value& left, const Value& right) const {
    Value value = picked(node, left, right, [](size_t, Row a, Row b) { return rest_of(a, b); });
    const auto is_rounded = [&](size_t row) {
      return left.quotient(row).size() >= kExactInFloat && std::isfinite(value.reals[row].size());
    };
    auto rounded = std::views::iota(0UZ, value.reals.size()) | std::views::filter(is_rounded);
    if (kHasSteps || !left.exact || rounded.empty()) return value;
    const auto wide = Evaluator<Quad>(rows_).operands_of(*node);
    for (const size_t row : rounded)
      value.reals[row].value =
          static_cast<Real>(Evaluator<Quad>::rest_of(wide[0].quotient(row), wide[1].quotient(row)).value);
    return value;
  }

  // The other's step counts only if one such step could make that the result.
  static Row extreme_of(Op op, Row own, Row other) {
    if (std::isnan(own.size()) || (op == Op::kMin ? other.value < own.value : other.value > own.value))
      std::swap(own, other);
    if ((own + -other).size() < other.step) own.step = std::max(own.step, other.step);
    return own;
  }

  // Each row has the step of the operand that `choose` gives for it.
  template <class Choose>
  Value chosen(const NodePtr& node, const Value& left, const Value& right, const Choose& choose) const {
    if (!kHasSteps || (left.exact && right.exact) || Expression(node).inputs().empty())
      return picked(node, left, right, choose);
    Value one{.exact = false};
    for (size_t row = 0; row < rows_.table.rows; ++row)
      one.reals.push_back(choose(row, left.quotient(row), right.quotient(row)));
    return picked(node, one, one, [](size_t, Row a, Row) { return a; });
  }

  // An operator whose result is one of two values, or a part of one, which `exactly` gives for a row.
  template <class Exactly>
  Value picked(const NodePtr& node, const Value& left, const Value& right, const Exactly& exactly) const {
    Value value = with_steps_of(plainly(node), {left, right});
    if (!kHasSteps || !is_real(node)) return value;
    // Plain floats at a jump, as in `0.3 // 0.1`, go as in a cut.
    const bool may_jump =
        (node->op == Op::kFloor || node->op == Op::kFloorDivide || node->op == Op::kModulo) &&
        std::ranges::all_of(Expression(node).inputs(), [&](const Input& input) {
          return is_float(rows_.table.find(input.name)->field.type) && !rows_.unrounded.contains(input.name);
        });
    for (size_t row = 0; row < value.reals.size(); ++row) {
      const Row a = left.quotient(row), b = right.quotient(row), exact = exactly(row, a, b);
      Row& result = value.reals[row];
      if (!std::isfinite(result.size()) || !std::isfinite(exact.size())) continue;
      if (a.step == 0 && b.step == 0) {
        result = exact;
      } else if (result.value != exact.value) {  // The operands were worked out as float64s.
        result.step = std::max({result.step, measure(a.size()).step, measure(b.size()).step});
        if (!may_jump && (result + -exact).size() > result.step) result.value = exact.value;
      }
    }
    return value;
  }

  Value shifted(const NodePtr& node, Value number, const Value& count) const {
    Value value = with_steps_of(plainly(node), {std::move(number)});
    for (size_t row = 0; row < value.reals.size(); ++row)
      value.reals[row].step *= std::exp2((node->op == Op::kShiftLeft ? 1 : -1) * count.real(row).size());
    return value;
  }

  // A function steps by as much as one step of any operand moves it, or as their rounding did.
  Value function_of(const NodePtr& node, const std::vector<Value>& operands) const {
    Value value = plainly(node);
    if (value.constant || !kHasSteps || (value.exact && std::ranges::all_of(operands, &Value::exact)))
      return value;
    value = inexact(std::move(value));
    const auto moved = [&](size_t stepped) {
      auto call = std::make_shared<Node>(*node);
      Table table{rows_.table.rows};
      for (size_t i = 0; i < operands.size(); ++i) {
        Column given{{std::to_string(i), Type::kFloat64}, Bytes(table.rows * sizeof(double), 0)};
        for (size_t row = 0; row < table.rows; ++row) {
          const Measured<Real> real = operands[i].real(row);
          given.values<double>()[row] = (static_cast<double>(real.value) + (i == stepped ? real.step : 0)) /
                                        static_cast<double>(operands[i].denominator);
        }
        call->operands[i] = std::make_shared<Node>(
            Node{.op = Op::kInput, .input = Input::column(given.field.name), .span = node->span});
        table.columns.push_back(std::move(given));
      }
      return evaluate_plainly(Expression(call), table);
    };
    const Column from = moved(operands.size());
    for (size_t row = 0; Measured<Real>& real : value.reals)
      real.step =
          std::fmax(real.step, std::abs(static_cast<double>(real.value) - from.values<double>()[row++]));
    for (size_t i = 0; i < operands.size(); ++i) {
      const Column to = moved(i);
      for (size_t row = 0; row < value.reals.size(); ++row)
        value.reals[row].step =
            std::fmax(value.reals[row].step, std::abs(to.values<double>()[row] - from.values<double>()[row]));
    }
    return value;
  }

  // `value` was made from `sources`, so it steps by at least as much as they do, even if it is an integer.
  static Value with_steps_of(Value value, const std::vector<Value>& sources) {
    if (!kHasSteps || std::ranges::all_of(sources, &Value::exact)) return value;
    value = inexact(std::move(value));
    for (const Value& source : sources)
      for (size_t row = 0; row < value.reals.size(); ++row)
        value.reals[row].step = std::fmax(value.reals[row].step, source.quotient(row).step);
    return value;
  }

  static Value inexact(Value value) {
    for (const Wide whole : std::exchange(value.wholes, {}))
      value.reals.push_back({static_cast<Real>(whole)});
    value.exact = false;
    return value;
  }

  static Value fraction(Wide numerator, Wide denominator = 1) {
    return {.constant = true, .wholes = {numerator}, .denominator = denominator};
  }

  static Value constant(const Number& number) {
    if (number.exact) return fraction(number.exact->numerator, number.exact->denominator);
    return {.exact = false, .constant = true, .reals = {{number.real}}};
  }

  Value input(const std::string& name) const {
    const auto found = rows_.unrounded.find(name);
    if (found == rows_.unrounded.end()) return with_own_steps(name, column(*rows_.table.find(name)));
    const auto& [values, steps, cancelled] = found->second;
    Value result{.exact = false};
    result.reals.reserve(rows_.table.rows);
    for (size_t row = rows_.first_in_batch; row < rows_.first_in_batch + rows_.table.rows; ++row)
      result.reals.push_back(
          {static_cast<Real>(values[row]), steps[row], cancelled.empty() ? 0 : cancelled[row]});
    return result;
  }

  Value with_own_steps(const std::string& name, Value floats) const {
    const auto bits = rows_.float_bits.find(name);
    if (!kHasSteps || bits == rows_.float_bits.end()) return floats;
    const auto [least_normal, digits] = bits->second == 16 ? std::pair(0x1p-14, 10) : std::pair(0x1p-126, 23);
    for (Row& real : floats.reals) {
      if (std::isfinite(real.size()))
        real.step = std::ldexp(1.0, std::ilogb(std::max(real.size(), least_normal)) - digits);
    }
    return floats;
  }

  static Value column(const Column& column) {
    Value result;
    visit_type(column.field.type, [&]<class T>(T) {
      std::span<const T> values = column.values<T>();
      if constexpr (std::is_integral_v<T>) {
        if (column.valid.empty()) return result.wholes.assign(values.begin(), values.end());
      }
      if constexpr (std::is_arithmetic_v<T>) {
        result.exact = false;
        result.reals.reserve(values.size());
        for (size_t row = 0; row < values.size(); ++row)
          result.reals.push_back(column.valid.empty() || column.valid[row] ? measure(values[row])
                                                                           : Measured<Real>{NAN});
      }
    });
    return result;
  }

  template <class T>
  static Measured<Real> measure(T value) {
    if constexpr (std::is_floating_point_v<T> && !std::is_same_v<Real, double>)
      return {value, std::nextafter(std::abs(value), std::numeric_limits<T>::infinity()) - std::abs(value)};
    return {static_cast<Real>(value)};
  }

  Wide fitting(std::optional<Wide> value, const Node& node, size_t row = 0) const {
    if (!value || *value == std::numeric_limits<Wide>::min())
      node.span.refuse(
          std::format("this overflows 128 bits in row {}. Check the units.", rows_.first_row + row));
    return *value;
  }

  size_t count(const Value& left, const Value& right) const {
    return left.constant && right.constant ? 1 : rows_.table.rows;
  }

  template <class OnReals>
  Value combine_reals(const Value& left, const Value& right, Wide denominator, OnReals on_reals) const {
    Value result{.exact = false, .constant = left.constant && right.constant, .denominator = denominator};
    result.reals.resize(count(left, right));
    for (size_t row = 0; row < result.reals.size(); ++row)
      result.reals[row] = on_reals(left.real(row), right.real(row));
    return result;
  }

  template <class OnWholes, class OnReals>
  Value combine(const Node& node, const Value& left, const Value& right, Wide denominator, OnWholes on_wholes,
                OnReals on_reals) const {
    if (!left.exact || !right.exact) return combine_reals(left, right, denominator, on_reals);
    Value result{.constant = left.constant && right.constant, .denominator = denominator};
    result.wholes.resize(count(left, right));
    for (size_t row = 0; row < result.wholes.size(); ++row)
      result.wholes[row] = fitting(on_wholes(left.whole(row), right.whole(row)), node, row);
    return result;
  }

  // Whether it is more than integers and decimals, whose digits are all kept.
  static bool has_floats(const Value& value) {
    return !value.exact &&
           (!kHasSteps || std::ranges::any_of(value.reals, [](const Row& real) { return real.step != 0; }));
  }

  Value sum(const NodePtr& node, Value left, Value right) const {
    if (!rows_.makes_time && (has_floats(left) || has_floats(right)))
      refuse_large_integers(OnTable::of(Expression(node), rows_.table).program, rows_.table);
    return add(*node, std::move(left), std::move(right));
  }

  Value add(const Node& node, Value left, Value right) const {
    Wide common = fitting(
        checked_multiply(left.denominator / std::gcd(left.denominator, right.denominator), right.denominator),
        node);
    for (Value* side : {&left, &right})
      if (side->denominator != common)
        *side = combine(node, *side, fraction(common / side->denominator), common, checked_multiply,
                        std::multiplies());
    return combine(node, left, right, common, checked_add, std::plus());
  }

  Value multiply(const Node& node, Value left, Value right) const {
    Wide denominator = fitting(checked_multiply(left.denominator, right.denominator), node);
    for (Value* side : {&left, &right}) {
      if (!side->constant || !side->exact) continue;
      Wide common = std::gcd(side->wholes[0], denominator);
      side->wholes[0] /= common;
      denominator /= common;
    }
    return combine(node, left, right, denominator, checked_multiply, std::multiplies());
  }

  Value divide(const Node& node, Value left, const Value& right) const {
    if (right.constant && right.exact) {
      Wide divisor = right.wholes[0];
      if (divisor == 0) node.span.refuse("this divides by 0.");
      return multiply(
          node, std::move(left),
          divisor < 0 ? fraction(-right.denominator, -divisor) : fraction(right.denominator, divisor));
    }
    left = multiply(node, std::move(left), fraction(right.denominator));
    return combine_reals(left, right, left.denominator, std::divides());
  }

  // Powers of constants, such as `10**-9`.
  std::optional<Value> raise(const Node& node, const Value& base, const Value& exponent) const {
    if (!base.constant || !exponent.constant || !exponent.exact || exponent.denominator != 1)
      return std::nullopt;
    Wide times = exponent.wholes[0];
    if (times < -64 || times > 64) return std::nullopt;
    Value result = fraction(1);
    for (; times > 0; --times) result = multiply(node, std::move(result), base);
    for (; times < 0; ++times) result = divide(node, std::move(result), base);
    return result;
  }

  const ExactRows& rows_;
  mutable std::map<NodePtr, std::optional<Bytes>> exact_parts_;
};

}  // namespace

Integers evaluate_integers(const Expression& expression, const ExactRows& rows) {
  Fractions<Quad> value = Evaluator<Quad>(rows).evaluate(expression.shared_root());
  Integers integers{.values = std::vector<Wide>(rows.table.rows)};
  for (size_t row = 0; row < rows.table.rows; ++row) {
    Wide& whole = integers.values[row];
    bool rounded = false, moved = false;
    if (value.exact) {
      whole = value.denominator == 1 ? value.whole(row) : floor_divide(value.whole(row), value.denominator);
      rounded = moved = whole * value.denominator != value.whole(row);
    } else {
      const Measured<Quad> real = value.quotient(row);
      if (!(real.size() < kLargestWhole))
        expression.root().span.refuse(std::format("this is {} in row {}, where an integer is needed.",
                                                  static_cast<double>(real.value), rows.first_row + row));
      whole = real.nearest();
      const double rest = std::abs(static_cast<double>(whole - real.value));
      rounded = rest > (real.step == 0 ? kQuadError : 0);
      moved = rounded && rest > real.step / 2;
      integers.steps.push_back(real.step_as_integer());
      integers.coarsest = std::max(integers.coarsest, real.step);
    }
    if (rounded && !integers.first_rounded) integers.first_rounded = row;
    if (moved && !integers.first_moved) integers.first_moved = row;
  }
  return integers;
}

std::vector<double> evaluate_reals(const Expression& expression, const ExactRows& rows) {
  Fractions<double> value = Evaluator<double>(rows).evaluate(expression.shared_root());
  std::vector<double> reals(rows.table.rows);
  auto denominator = static_cast<double>(value.denominator);
  for (size_t row = 0; row < reals.size(); ++row) reals[row] = value.real(row).value / denominator;
  return reals;
}

void append_unrounded(const Expression& expression, const ExactRows& rows, Unrounded& to) {
  const Fractions<Quad> value = Evaluator<Quad>(rows).evaluate(expression.shared_root());
  for (size_t row = 0; row < rows.table.rows; ++row) {
    const Measured<Quad> real = value.quotient(row);
    to.values.push_back(real.value);
    to.steps.push_back(real.step);
    to.cancelled.push_back(real.cancelled);
  }
}

Column evaluate_plainly(const Expression& expression, const Table& table) {
  const auto [program, values] = OnTable::of(expression, table);
  refuse_large_integers(program, table);
  return program.evaluate(values, table.rows);
}

}  // namespace corrow::expr
