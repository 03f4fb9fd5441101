#include "expr/large_integers.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <limits>

#include "expr/on_table.h"

namespace corrow::expr {
namespace {

constexpr std::array kComparisons{Op::kLess, Op::kLessEqual, Op::kEqual, Op::kNotEqual, Op::kLessOrGreater};

// For each row, whether a conversion rounds its integer.
std::vector<bool> rounded_rows(const Expression& expression, const Table& table) {
  std::vector<bool> rounded(table.rows);
  const OnTable whole = OnTable::of(expression, table);
  for (const Conversion& each : whole.program.conversions()) {
    const auto [program, values] = OnTable::of(each.integer, table);
    std::vector<Wide> integers(table.rows);
    program.evaluate(values, integers);
    for (size_t row = 0; row < table.rows; ++row) {
      const auto real = static_cast<double>(integers[row]);
      if (std::abs(real) < 0x1p126 && static_cast<Wide>(real) != integers[row]) rounded[row] = true;
    }
  }
  return rounded;
}

// Makes a column of each operator that needs every digit. Sums and choices above it read those digits, and
// functions the nearest float64.
class Parts {
 public:
  explicit Parts(const ExactRows& rows) : rows_(rows), table_(rows.table) {
    for (const Column& column : table_.columns)
      if (const std::string& name = column.field.name; rows.unrounded.contains(name))
        append_unrounded(reading(name, {}), rows, digits_[name]);
  }

  std::vector<Quad> evaluate(const Expression& whole) { return digits_of(replaced(whole)).values; }

 private:
  static Expression reading(const std::string& name, const Span& span) {
    return Expression(
        std::make_shared<Node>(Node{.op = Op::kInput, .input = Input::column(name), .span = span}));
  }

  Unrounded digits_of(const Expression& part) const {
    Unrounded digits;
    append_unrounded(part, {table_, rows_.first_row, digits_, 0, rows_.float_bits}, digits);
    return digits;
  }

  Expression replaced(const Expression& whole) {
    return with_parts_replaced(whole, [&](const Expression& part) -> std::optional<Expression> {
      const bool compares = std::ranges::contains(kComparisons, part.root().op);
      if (!compares && !needs_every_digit(part.root().op)) return std::nullopt;
      if (OnTable::of(part, table_).program.conversions().empty()) return part;
      auto node = std::make_shared<Node>(part.root());
      for (NodePtr& operand : node->operands)
        operand = as_column(replaced(Expression(operand))).shared_root();
      if (compares) take_common_part(*node);
      return as_column(Expression(node));
    });
  }

  // Two large sides may have the same float64, but not once that is taken from both.
  void take_common_part(Node& comparison) {
    Unrounded common = digits_of(Expression(comparison.operands[0]));
    for (Quad& value : common.values) {
      const auto real = static_cast<double>(value);
      value = std::isfinite(real) && std::abs(real) >= 0x1p53 ? real : 0;
    }
    const Expression taken = added(std::move(common), comparison.span);
    for (NodePtr& side : comparison.operands)
      side =
          as_column(Expression::of(Op::kSubtract, {Expression(side), taken}, comparison.span)).shared_root();
  }

  // Without the steps of its floats, within which a choice or a remainder would go as in a cut.
  Expression as_column(const Expression& part) {
    if (part.inputs().empty() || OnTable::of(part, table_).program.type() != Type::kFloat64) return part;
    return added(digits_of(part), part.root().span);
  }

  Expression added(Unrounded digits, const Span& span) {
    std::ranges::fill(digits.steps, 0);
    const std::string name = std::format("`{}", table_.columns.size());  // No step can name it.
    Column column{{name, Type::kFloat64}, Bytes(table_.rows * sizeof(double), 0)};
    std::ranges::transform(digits.values, column.values<double>().begin(),
                           [](Quad value) { return static_cast<double>(value); });
    table_.columns.push_back(std::move(column));
    digits_[name] = std::move(digits);
    return reading(name, span);
  }

  const ExactRows& rows_;
  Table table_;
  UnroundedColumns digits_;
};

// Such a float stays as it is, so that a file that is loaded again gives the bits that were stored.
bool differs_in_last_bits(double real, double exact) {
  const double error = std::abs(real - exact);
  return error <= std::abs(exact) * 0x1p-44 && (error < 0.25 || std::abs(exact) >= 0x1p53);
}

}  // namespace

bool restore_large_integers(const Expression& expression, const ExactRows& rows, Column& result) {
  const std::vector<bool> rounded = rounded_rows(expression, rows.table);
  if (!std::ranges::contains(rounded, true)) return false;
  const std::vector<Quad> exact = Parts(rows).evaluate(expression);
  visit_type(result.field.type, [&]<class T>(T) {
    for (size_t row = 0; row < exact.size(); ++row) {
      const auto real = static_cast<double>(exact[row]);
      if (!rounded[row] || (std::isnan(real) && !std::is_same_v<T, double>)) continue;
      if constexpr (std::is_same_v<T, double>) {
        if (T& own = result.values<T>()[row]; !differs_in_last_bits(own, real)) own = real;
      } else if constexpr (std::is_integral_v<T>) {
        if (exact[row] < std::numeric_limits<T>::min() || exact[row] > std::numeric_limits<T>::max())
          expression.root().span.refuse(std::format("this is {} in row {}, which doesn't fit in {}.", real,
                                                    rows.first_row + row, type_name(result.field.type)));
        result.values<T>()[row] = static_cast<T>(static_cast<Wide>(exact[row] + (real < 0 ? -0.5 : 0.5)));
      }
      if (!result.valid.empty()) result.valid[row] = std::isnan(real) ? 0 : 1;
    }
  });
  return true;
}

}  // namespace corrow::expr
