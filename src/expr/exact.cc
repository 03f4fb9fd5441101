#include "expr/exact.h"

#include <cmath>
#include <format>
#include <functional>
#include <numeric>

#include "expr/program.h"

namespace corrow::expr {
namespace {

// A value that came from floats, and the step between the values that they could have given.
template <class Real>
struct Measured {
  Real value = 0;
  double step = 0;

  double size() const { return std::abs(static_cast<double>(value)); }
  Measured operator+(const Measured& other) const {
    return {value + other.value, std::max(step, other.step)};
  }
  Measured operator*(const Measured& other) const {
    return {value * other.value, std::max(step * other.size(), other.step * size())};
  }
  Measured operator/(const Measured& other) const {
    return {value / other.value, std::max(step, other.step * size() / other.size()) / other.size()};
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
};

template <class Real>
class Evaluator {
 public:
  using Value = Fractions<Real>;
  explicit Evaluator(const ExactRows& rows) : rows_(rows) {}

  Value evaluate(const NodePtr& node) const {
    auto operand = [&](size_t i) { return evaluate(node->operands[i]); };
    switch (node->op) {
      case Op::kNumber:
        return constant(node->number);
      case Op::kInput:
        return input(node->input.name);
      case Op::kAdd:
        return add(*node, operand(0), operand(1));
      case Op::kSubtract:
        return add(*node, operand(0), multiply(*node, operand(1), fraction(-1)));
      case Op::kNegate:
        return multiply(*node, operand(0), fraction(-1));
      case Op::kMultiply:
        return multiply(*node, operand(0), operand(1));
      case Op::kDivide:
        return divide(*node, operand(0), operand(1));
      case Op::kFloorDivide: {
        Value ratio = divide(*node, operand(0), operand(1));
        return ratio.exact ? round_down(std::move(ratio)) : no_finer(plainly(node), ratio);
      }
      case Op::kModulo:
      case Op::kAbs:
      case Op::kMin:
      case Op::kMax:
      case Op::kWhere: {
        Value value = plainly(node);
        for (size_t i = node->op == Op::kWhere ? 1 : 0; i < node->operands.size() && !value.exact; ++i)
          value = no_finer(std::move(value), operand(i));
        return value;
      }
      case Op::kPower: {
        const std::vector<Value> both{operand(0), operand(1)};
        if (std::optional<Value> value = raise(*node, both[0], both[1])) return *value;
        return function_of(node, both);
      }
      case Op::kAtan2:
        return function_of(node, {operand(0), operand(1)});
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
        return function_of(node, {operand(0)});
      default:
        break;
    }
    return plainly(node);
  }

  static Value round_down(Value value) {
    if (value.denominator != 1)
      for (Wide& whole : value.wholes) whole = floor_divide(whole, value.denominator);
    value.denominator = 1;
    return value;
  }

 private:
  Value plainly(const NodePtr& node) const {
    Expression rest(node);
    if (rest.inputs().empty()) return constant(Program::constant(rest));
    return column(evaluate_plainly(rest, rows_.table));
  }

  // A function steps by as much as one step of any operand moves it.
  Value function_of(const NodePtr& node, const std::vector<Value>& operands) const {
    Value value = plainly(node);
    if (value.exact || value.constant || std::is_same_v<Real, double>) return value;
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
    for (size_t i = 0; i < operands.size(); ++i) {
      const Column to = moved(i);
      for (size_t row = 0; row < value.reals.size(); ++row)
        value.reals[row].step =
            std::fmax(value.reals[row].step, std::abs(to.values<double>()[row] - from.values<double>()[row]));
    }
    return value;
  }

  // `value` was made from `source` as a float64, so it steps by at least as much as that does.
  static Value no_finer(Value value, const Value& source) {
    const auto denominator = static_cast<double>(source.denominator);
    for (size_t row = 0; row < value.reals.size(); ++row) {
      const Measured<Real> from = source.real(row);
      value.reals[row].step =
          std::max({value.reals[row].step, from.step / denominator, measure(from.size() / denominator).step});
    }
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
    if (found == rows_.unrounded.end()) return column(*rows_.table.find(name));
    const auto& [values, steps] = found->second;
    Value result{.exact = false};
    result.reals.reserve(rows_.table.rows);
    for (size_t row = rows_.first_in_batch; row < rows_.first_in_batch + rows_.table.rows; ++row)
      result.reals.push_back({static_cast<Real>(values[row]), steps[row]});
    return result;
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
};

// A Quad holds float64 seconds times 10^9 exactly, and any decimal time to well within this many nanoseconds.
constexpr double kQuadError = 0x1p-44;

Measured<Quad> quotient(const Fractions<Quad>& value, size_t row) {
  return value.denominator == 1 ? value.real(row)
                                : value.real(row) / Measured<Quad>{static_cast<Quad>(value.denominator)};
}

}  // namespace

Integers evaluate_integers(const Expression& expression, const ExactRows& rows) {
  Fractions<Quad> value = Evaluator<Quad>(rows).evaluate(expression.shared_root());
  Integers integers{.values = std::vector<Wide>(rows.table.rows)};
  for (size_t row = 0; row < rows.table.rows; ++row) {
    Wide& whole = integers.values[row];
    bool rounded = false;
    if (value.exact) {
      whole = value.denominator == 1 ? value.whole(row) : floor_divide(value.whole(row), value.denominator);
      rounded = whole * value.denominator != value.whole(row);
    } else {
      const Measured<Quad> real = quotient(value, row);
      if (!(real.size() < 0x1p126))
        expression.root().span.refuse(std::format("this is {} in row {}, where an integer is needed.",
                                                  static_cast<double>(real.value), rows.first_row + row));
      whole = static_cast<Wide>(real.value + (real.value < 0 ? -0.5 : 0.5));
      rounded = std::abs(static_cast<double>(whole - real.value)) > (real.step == 0 ? kQuadError : 0);
      integers.coarsest = std::max(integers.coarsest, real.step);
    }
    if (rounded && !integers.first_rounded) integers.first_rounded = row;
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
    const Measured<Quad> real = quotient(value, row);
    to.values.push_back(real.value);
    to.steps.push_back(real.step);
  }
}

Column evaluate_plainly(const Expression& expression, const Table& table) {
  Schema schema = table.schema();
  Program program(expression, Layout::of(schema, "the file"));
  std::vector<Values> inputs;
  for (const Input& input : program.inputs()) inputs.push_back({table.find(input.name)->data.data()});
  return program.evaluate(inputs, table.rows);
}

}  // namespace corrow::expr
