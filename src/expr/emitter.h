#pragma once

#include <map>

#include "expr/bounds.h"
#include "expr/kernels.h"

namespace corrow::expr {

// A value that code can use: a constant, an input or a step's output.
struct Operand {
  Rep rep = Rep::kBool;
  Bounds bounds{0, 1};  // Unless kReal.
  std::optional<Number> constant;
  std::optional<uint32_t> input;  // Loaded straight into whichever representation is asked for.
  Slot slot;                      // If it is neither.
  std::optional<Slot> valid;      // 0 where it is null.
  bool is_date = false;           // A time so large that a float64 would round it.

  static Operand of(const Number& number);
  static Operand of(Wide value) { return of(Number::of(value)); }
  static Operand truth(bool value) { return {.bounds = {value, value}, .constant = Number::of(Wide{value})}; }
  bool real() const { return rep == Rep::kReal; }
};

// Appends steps to code, and finds room for their values. Knows nothing of what operators mean.
class Emitter {
 public:
  explicit Emitter(std::vector<Input> inputs) { code_.inputs = std::move(inputs); }

  // `input` must be one of the constructor's.
  Operand input(const Input& input, Type type, bool is_nullable);
  // Runs `kernel` on `operands`, each converted to `rep`. The result is null wherever one of them is.
  Operand emit(Kernel kernel, const std::vector<Operand>& operands, Rep rep, Rep result,
               Bounds bounds = {0, 1});
  // Runs a kernel that reads `table`, or one of its axes, on `operand` as a `rep`.
  Operand consult(Kernel kernel, const std::shared_ptr<const Lookup>& table, uint32_t axis,
                  const Operand& operand, Rep rep, Rep result = Rep::kReal);
  // A kBool: whether `value` is not null.
  static Operand validity(const Operand& value);
  // `value`, null also where the kBool `condition` is false.
  Operand restricted(Operand value, const Operand& condition);
  // The exact order of an integer and a float, as Kernels::order() gives it.
  Operand order(const Operand& integer, const Operand& real);

  Code finish(const Operand& result) &&;

 private:
  Slot slot(const Operand& value, Rep rep);
  Slot append(Step step, Rep result);
  std::optional<Slot> both_valid(std::optional<Slot> left, std::optional<Slot> right);

  struct Constant {
    Number value;
    Rep rep;
    Slot slot;
  };

  const Kernels& kernels_ = Kernels::best();
  Code code_;
  std::map<uint32_t, Type> input_types_;
  // A defined name is written out at each use, and still worked out once.
  std::map<std::tuple<uintptr_t, uint32_t, const Lookup*, decltype(Step::operands)>, Slot> appended_;
  std::map<std::pair<Rep, Wide>, Slot> constant_slots_;  // By their bits.
  std::vector<Constant> constants_;
  uint32_t constant_bytes_ = 0;  // For each row, as is the next.
  uint32_t scratch_bytes_ = 0;
};

}  // namespace corrow::expr
