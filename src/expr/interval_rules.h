#pragma once

#include "expr/estimates.h"

namespace corrow::expr {

// Interval arithmetic for each operator but those of function_ranges.h, compiled for this processor. Each
// rule is written for vectors, and serves single estimates too. Every processor gives the same results.
class IntervalRules {
 public:
  static const IntervalRules& best();

  virtual Estimate apply(const Operation& operation, std::span<const Estimate> operands) const = 0;
  // Sets at least `count` lanes of `out`, which is none of the operands.
  virtual void apply(const Operation& operation, std::span<const Estimates* const> operands, size_t count,
                     Estimates& out) const = 0;

 protected:
  ~IntervalRules() = default;
};

}  // namespace corrow::expr
