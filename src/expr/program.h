#pragma once

#include <array>
#include <functional>
#include <set>
#include <span>

#include "base/table.h"
#include "expr/expression.h"

namespace corrow::expr {

// The column types that an expression meets. Each subject may come from another run.
struct Layout {
  std::array<const Schema*, kSubjects> schemas{};  // By Subject; needed for those that the expression uses.
  const Schema* near = nullptr;                    // The near outputs.
  std::string origin = "the data";                 // For messages, such as "run 4100".
  bool guessed = false;                            // There is no data, so the types are made up.
  bool has_large_times = false;                    // A float64 can't hold each value of `time`.
  const std::set<std::string, std::less<>>* nullable =
      nullptr;  // Columns that may be null, as near outputs may.

  // Every subject has this schema.
  static Layout of(const Schema& schema, std::string origin = "the data", const Schema* near = nullptr) {
    return {{&schema, &schema, &schema, &schema, &schema}, near, std::move(origin)};
  }
};

// One input's values, in their stored type. Row i reads data[0] if `repeated`, else data[rows[i]] given
// `rows`, else data[i].
struct Values {
  const void* data = nullptr;
  const uint32_t* rows = nullptr;
  bool repeated = false;
  const uint8_t* valid = nullptr;  // If it may be null: indexed like `data`, 0 for null. A null acts as NaN.
};

// An operator that takes an integer as a float64, although its type allows values that this would round.
struct Conversion {
  Expression integer;
  Span whole;  // The operator, with its operands.

  // Throws kInput. `value` is one of the integer's that is beyond kExactInFloat, in words.
  [[noreturn]] void refuse(std::string_view value) const;
};

// Whether `op` can have a small result that needs every digit of a large operand, as a product can't.
inline bool needs_every_digit(Op op) {
  using enum Op;
  return op == kAdd || op == kSubtract || op == kModulo || op == kFloorDivide || op == kMin || op == kMax ||
         op == kWhere;
}

struct Code;

// An expression compiled for some column types. Works a column at a time, so give it many rows at once.
// Evaluating never depends on the other rows given. Safe to use from many threads.
class Program {
 public:
  // Throws kInput for a column that the layout lacks, or one whose type doesn't suit its use.
  Program(const Expression& expression, const Layout& layout);

  // Expression::inputs(). Each call below takes one Values for each, in this order.
  const std::vector<Input>& inputs() const;
  // kBool, kInt64, kUInt64 or kFloat64.
  Type type() const;
  // Those of operators that need every digit. Evaluating does not look at what they round: only the caller
  // knows which rows count.
  const std::vector<Conversion>& conversions() const;

  // About how many nanoseconds a row takes.
  double cost() const;

  // For a cut: clears the marks (see marks.h) of the rows that fail, and returns how many are left.
  size_t keep_passing(std::span<const Values> inputs, size_t rows, std::span<uint64_t> marks) const;
  // For a cut: sets out[i] to 1 where row i passes, else to 0.
  void test(std::span<const Values> inputs, std::span<uint8_t> out) const;
  // For a cut: replaces `out` with the i below `rows` that pass, ascending.
  void select(std::span<const Values> inputs, size_t rows, std::vector<uint32_t>& out) const;
  // The nearest float64 for each row; NaN for null.
  void evaluate(std::span<const Values> inputs, std::span<double> out) const;
  // The same a few rows at a time, with the number of the first. `use` may run no program.
  using UseReals = std::function<void(size_t first, std::span<const double>)>;
  void evaluate(std::span<const Values> inputs, size_t rows, const UseReals& use) const;
  // Each row's integer, if type() is no float; the greatest there is for null.
  void evaluate(std::span<const Values> inputs, std::span<Wide> out) const;
  // An unnamed column of type(). Throws kInput if an integer doesn't fit it.
  Column evaluate(std::span<const Values> inputs, size_t rows) const;

  // The value of an expression that has no inputs; NaN for null. Throws kInput if a conversion rounds.
  static Number constant(const Expression& expression);

 private:
  std::shared_ptr<const Code> code_;
};

}  // namespace corrow::expr
