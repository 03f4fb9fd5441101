#pragma once

#include <absl/types/span.h>

#include <map>
#include <memory_resource>

#include "expr/bounds.h"
#include "expr/kernels.h"
#include "expr/limits.h"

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
  // Where limits are cheaper to test on what it is made of: it is an input with a mask, or a square root.
  struct Masked {
    uint32_t input;
    Wide mask;
  };
  std::optional<Masked> masked;
  std::optional<Slot> square;
  std::optional<Slot> low_word;  // Its lowest 64 bits, where those are cheaper than all.

  static Operand of(const Number& number);
  static Operand of(Wide value) { return of(Number::of(value)); }
  static Operand truth(bool value) { return {.bounds = {value, value}, .constant = Number::of(Wide{value})}; }
  bool real() const { return rep == Rep::kReal; }
};

using Operands = absl::Span<const Operand>;

// Appends steps to code, and finds room for their values. Knows nothing of what operators mean.
class Emitter {
 public:
  Emitter(std::vector<Input> inputs, std::pmr::memory_resource& memory)
      : input_types_(inputs.size()), appended_(&memory) {
    code_.steps.reserve(8);
    code_.inputs = std::move(inputs);
  }

  // `input` must be one of the constructor's.
  Operand input(const Input& input, Type type, bool is_nullable);
  // Runs `kernel` on `operands`, each converted to `rep`. The result is null wherever one of them is.
  Operand emit(Kernel kernel, Operands operands, Rep rep, Rep result, Bounds bounds = {0, 1});
  // Runs a kernel that reads `table`, or one of its axes, on `operand` as a `rep`.
  Operand consult(Kernel kernel, const std::shared_ptr<const Lookup>& table, uint32_t axis,
                  const Operand& operand, Rep rep, Rep result = Rep::kReal);
  // The square root of a kReal.
  Operand root(const Operand& square);
  // `value op constant`, or the other way round, tested on the stored type. Nullopt if it can't be. `op` is
  // kLess, kLessEqual or kEqual.
  std::optional<Operand> limited(Op op, const Operand& value, const Number& constant, bool comes_first);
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
  std::optional<Slot> whole_within(const Operand& value, Op op, const Number& constant, bool comes_first);
  Slot real_within(const Operand& value, Limits<double> limits);
  Slot append_load(Step step, Rep result);
  void drop_unused_steps();

  const Kernels& kernels_ = Kernels::best();
  Code code_;
  std::vector<Type> input_types_;
  // A defined name is written out at each use, and still worked out once.
  std::pmr::map<
      std::tuple<uintptr_t, uint32_t, const Lookup*, decltype(Step::constants), decltype(Step::operands)>,
      Slot>
      appended_;
  uint32_t scratch_bytes_ = 0;  // For each row.
};

}  // namespace corrow::expr
