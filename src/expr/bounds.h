#pragma once

#include "expr/code.h"

namespace corrow::expr {

// The values that an integer can take, known from the column types alone. They pick the narrowest
// representation in which a result is exact, so that no row is ever checked for overflow.
struct Bounds {
  Wide low = 0;
  Wide high = 0;

  // `type` is an integer or bool.
  static Bounds of(Type type);
  bool within(const Bounds& outer) const { return low >= outer.low && high <= outer.high; }
  bool holds(Wide value) const { return low <= value && value <= high; }
  Bounds joined(const Bounds& other) const { return {std::min(low, other.low), std::max(high, other.high)}; }
  // kInt, kUInt or kWide.
  Rep rep() const;
};

// Those of `left op right`; nullopt if they may not fit in 128 bits. A shift's count lies from 0 to 126.
std::optional<Bounds> result_bounds(Op op, const Bounds& left, const Bounds& right);

}  // namespace corrow::expr
