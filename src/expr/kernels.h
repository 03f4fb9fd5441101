#pragma once

#include "expr/code.h"

namespace corrow::expr {

// The loops that compiled code is made of. None fails, whatever the values are.
class Kernels {
 public:
  // Those for this processor's widest vectors. All give the same results.
  static const Kernels& best();
  virtual ~Kernels() = default;

  // Reads an input that is stored as `type`; `rep` must hold its values.
  virtual Kernel load(Type type, Rep rep) const = 0;
  // Reads which of an input's rows are not null.
  virtual Kernel load_valid() const = 0;
  // Gives each row the step's constant.
  virtual Kernel constant(Rep rep) const = 0;
  // Whether an input that is stored as `type` lies within the step's first two constants, which are of that
  // type. An integer is first masked with the third.
  virtual Kernel input_within(Type type) const = 0;
  // The same for a kReal operand.
  virtual Kernel within() const = 0;
  virtual Kernel convert(Rep from, Rep to) const = 0;
  // `op` on operands of `rep`. Integer arithmetic wraps, and dividing an integer by 0 gives 0.
  virtual Kernel apply(Op op, Rep rep) const = 0;
  // -1, 0, 1 or NaN, as a kWide is less than a kReal, equal, greater or unordered.
  virtual Kernel order() const = 0;
  // The square of kR, kRho or kDistance, from the kReal values of Input::supplied().
  virtual Kernel squared_length(Source source) const = 0;
  // These read the step's table. The first two give an index as a kReal, or NaN for none: that of a kInt
  // among the keys, and that of a kReal's, kInt's or kWide's bin. The last gives the value at such an index:
  // as a kReal, or from Lookup::whole as a kInt.
  virtual Kernel find_key() const = 0;
  virtual Kernel find_bin(Rep rep) const = 0;
  virtual Kernel table_value(Rep rep) const = 0;

  // The nearest float64 to each of `values`, which are of `rep`.
  virtual void as_reals(Rep rep, const void* values, std::span<double> out) const = 0;
  // Clears the marks whose `flags` are 0, and returns how many are left. See marks.h, also for the next.
  virtual size_t keep_flagged(std::span<uint64_t> marks, const uint8_t* flags) const = 0;
  virtual size_t list_marked(std::span<const uint64_t> marks, const uint32_t* numbers, uint32_t first,
                             uint32_t* out) const = 0;
};

}  // namespace corrow::expr
