// The steps of a Derivation that keeps nulls.

#include <algorithm>
#include <cmath>
#include <numeric>

#include "expr/derive.h"
#include "expr/on_table.h"

namespace corrow::expr {
namespace {

// What a cut makes of `value`, which reads only `inputs`. NaN counts as null.
Column as_in_a_cut(const Expression& value, const Table& inputs) {
  const auto [program, values] = OnTable::of(value, inputs);
  Column result = evaluate_plainly(value, inputs);
  std::vector<double> reals(inputs.rows);
  program.evaluate(values, reals);
  result.valid.resize(inputs.rows);
  std::ranges::transform(reals, result.valid.begin(), [](double real) { return !std::isnan(real); });
  return result;
}

long double value_at(const Column& column, size_t row) {
  return visit_type(column.field.type, [&]<class T>(T) -> long double {
    if constexpr (std::is_arithmetic_v<T>) return column.values<T>()[row];
    return 0;
  });
}

void set_value(Column& column, size_t row, long double value) {
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) column.values<T>()[row] = static_cast<T>(value);
  });
}

}  // namespace

// Exact arithmetic knows no nulls. So rows that have one go through it as copies of a whole row, which can't
// add a refusal, and then get their own results.
Column Derivation::compute_around_nulls(Step& step, const Table& batch, UnroundedColumns& unrounded) {
  Table inputs{batch.rows};
  UnroundedColumns digits;
  std::vector<bool> has_null(batch.rows);
  for (const Input& input : step.value.inputs()) {
    if (const Column* given = batch.find(input.name)) {
      Column& column = inputs.columns.emplace_back(*given);
      if (const auto own = unrounded.find(input.name); own != unrounded.end()) digits.insert(*own);
      for (size_t row = column.valid.find('\0'); row != Bytes::npos; row = column.valid.find('\0', row + 1)) {
        has_null[row] = true;
        if (is_float(column.field.type)) set_value(column, row, NAN);
        if (digits.contains(input.name)) digits[input.name].values[row] = NAN;
      }
    } else if (input.name == "row") {
      Column& rows =
          inputs.columns.emplace_back(Field{"row", Type::kInt64}, Bytes(batch.rows * sizeof(int64_t), 0));
      std::ranges::iota(rows.values<int64_t>(), rows_seen_);
    } else {
      return compute(step, batch, unrounded);  // Which refuses the name.
    }
  }
  if (!std::ranges::contains(has_null, true)) return compute(step, batch, unrounded);

  const Column loose = as_in_a_cut(step.value, inputs);
  const size_t whole = std::ranges::find(has_null, false) - has_null.begin();
  if (whole == batch.rows) inputs = inputs.slice(0, 0);
  for (size_t row = 0; row < inputs.rows; ++row) {
    if (!has_null[row]) continue;
    for (Column& column : inputs.columns) set_value(column, row, value_at(column, whole));
    for (auto& [name, own] : digits) own.values[row] = own.values[whole];
  }
  for (Column& column : inputs.columns) column.valid.clear();
  Column result = compute(step, inputs, digits);
  result.data.resize(batch.rows * width(result.field.type));
  result.valid.assign(batch.rows, 1);
  unrounded.erase(step.name);
  auto exact = inputs.rows > 0 ? digits.extract(step.name) : UnroundedColumns::node_type();
  for (size_t row = 0; row < batch.rows; ++row) {
    if (!has_null[row]) continue;
    result.valid[row] = loose.valid[row];
    const long double value = loose.valid[row] != 0 ? value_at(loose, row) : 0;
    set_value(result, row, value);
    if (exact) exact.mapped().values[row] = value;
  }
  unrounded.insert(std::move(exact));
  return result;
}

}  // namespace corrow::expr
