#pragma once

#include <limits>
#include <map>
#include <span>
#include <vector>

#include "expr/expression.h"

// What can be proved about a cut without data. Every answer errs on the side of "it may be", for any
// column types, so a plan that relies on one can't lose a row.
namespace corrow::expr {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The real numbers from `low` to `high`, both included. Either may be infinite.
struct Range {
  double low = -kInfinity;
  double high = kInfinity;
  bool operator==(const Range&) const = default;
};

struct ValueSet {
  std::vector<Range> ranges;     // Ascending and disjoint.
  bool nan = false;              // Or null.
  uint64_t bits = ~uint64_t{0};  // An integer has no other bit, in two's complement.

  static ValueSet anything() { return {{Range{}}, true}; }
  static ValueSet between(double low, double high, bool nan = false) { return {{{low, high}}, nan}; }
  bool empty() const { return ranges.empty() && !nan; }
  // The least range that holds all of `ranges`; low > high if there are none.
  Range hull() const {
    return ranges.empty() ? Range{kInfinity, -kInfinity} : Range{ranges.front().low, ranges.back().high};
  }
  bool operator==(const ValueSet&) const = default;
};
ValueSet unite(const ValueSet& left, const ValueSet& right);
ValueSet intersect(const ValueSet& left, const ValueSet& right);

// What is known of some inputs; the rest may be anything.
using Assumptions = std::map<Input, ValueSet>;

// Holds every value that `input` has in a row that passes `cut`. A strict limit on a float comes out as
// the next float64: `energy > 2` gives [2.0000000000000004, inf]. It sees through sums, factors, squares and
// roots, such as those of a calibration, and its limits are then a little too wide.
ValueSet implied(const Expression& cut, const Input& input, const Assumptions& assumptions = {});

// The same for each of `inputs`, in about the time that one takes.
std::vector<ValueSet> implied_each(const Expression& cut, std::span<const Input> inputs,
                                   const Assumptions& assumptions = {});

// False only if no row that meets the assumptions passes.
bool can_pass(const Expression& cut, const Assumptions& assumptions = {});
// False only if every row that meets the assumptions passes.
bool can_fail(const Expression& cut, const Assumptions& assumptions = {});

}  // namespace corrow::expr
