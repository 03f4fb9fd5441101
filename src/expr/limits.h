#pragma once

#include <optional>

#include "expr/bounds.h"

// A comparison with a constant, as limits on a value that is cheaper to test. Each holds for exactly the same
// rows. Limits include both ends, and hold nothing if the lower is the greater.
namespace corrow::expr {

template <class T>
struct Limits {
  T low;
  T high;
};

// The values that are `op` the constant, or that it is `op` if it `comes_first`. `op` is kLess, kLessEqual or
// kEqual, and the constant is finite.
Limits<double> real_limits(Op op, double constant, bool comes_first);
// The same among the integers in `bounds`, which lie within 64 bits.
Limits<Wide> whole_limits(Op op, const Number& constant, bool comes_first, const Bounds& bounds);

// Of the float32 values within some limits.
Limits<float> narrowed(Limits<double> limits);
// Of the values whose square root lies within some limits.
Limits<double> squared(Limits<double> limits);

// The largest float64 whose square root is at most `radius`, which is not negative.
double largest_square_within(double radius);

}  // namespace corrow::expr
