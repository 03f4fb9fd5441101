#pragma once

#include <span>

#include "index/skim_rules.h"

namespace corrow {

// The loops over all rows that make skims. A word has a bit for each of kRowsInWord rows.
class SkimKernels {
 public:
  static constexpr size_t kRowsInWord = 64;

  // For this processor.
  static const SkimKernels& best();

  // Leaves those of a column that holds no numbers as they are.
  virtual void bound(const Column& column, ValueLimits& limits) const = 0;
  // Of the rows from `first` on, marks all that lie outside the limits, and perhaps some on them.
  virtual void mark_outside(const Column& column, size_t first, const ValueLimits& limits,
                            std::span<uint64_t> marks) const = 0;

  // These three take one word's rows, each with the row that lies `lag` after it.
  virtual uint64_t rise_at_most(const uint64_t* values, size_t lag, uint64_t limit) const = 0;
  virtual void square_distances(std::span<const double* const, 3> axes, size_t lag,
                                double* squares) const = 0;
  virtual uint64_t at_most(const double* squares, double limit, bool or_nan) const = 0;

 protected:
  ~SkimKernels() = default;
};

}  // namespace corrow
