#pragma once

#include "base/decimals.h"
#include "base/table.h"
#include "expr/expression.h"

// Arithmetic for loading, where a time must come out right to the nanosecond. Sums, products and division by
// constants are done on 128-bit fractions; so is `int`. What only picks or rounds a value keeps its digits
// too. Other operators work as in a cut, and every one passes on the steps of the floats that it reads.
// As in a cut, an integer beyond 2^53 beside a float is refused, unless they are terms of a time.
namespace corrow::expr {

// A float64 column's values before they were rounded, or those of an integer column that floats made.
struct Unrounded {
  std::vector<Quad> values;
  std::vector<double> steps;  // Between the values that the floats behind each could give; 0 without floats.
  std::vector<double> cancelled;  // The size of what differences took from each. May be empty.
};
using UnroundedColumns = std::map<std::string, Unrounded, std::less<>>;

// For each float column that came in a wider type than its values had, their width: 16 or 32.
using FloatBits = std::map<std::string, int, std::less<>>;

struct ExactRows {
  const Table& table;                 // The columns that the expression uses. A null acts as NaN.
  uint64_t first_row;                 // For messages.
  const UnroundedColumns& unrounded;  // Of the whole batch. They stand in for the columns of those names.
  size_t first_in_batch;
  const FloatBits& float_bits;
  bool makes_time = false;
};

struct Integers {
  std::vector<Wide> values;  // Rounded down, or if they came from floats or decimals, to the nearest.
  std::optional<size_t> first_rounded;
  std::optional<size_t> first_moved;  // Rounded by more than its floats' own rounding explains.
  double coarsest = 0;  // The largest step that the floats they came from allow; 0 if there were none.
  std::vector<double>
      steps;  // What is left of those steps in each integer. Empty if only integers made them.
};

// These throw kInput, naming the row, on overflow; the first also for NaN.
Integers evaluate_integers(const Expression& expression, const ExactRows& rows);
std::vector<double> evaluate_reals(const Expression& expression, const ExactRows& rows);
void append_unrounded(const Expression& expression, const ExactRows& rows, Unrounded& to);

// `expression` as in a cut. Throws kInput if that would round an integer.
Column evaluate_plainly(const Expression& expression, const Table& table);

}  // namespace corrow::expr
