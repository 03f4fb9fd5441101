#pragma once

#include <bit>
#include <cmath>

#include "expr/number.h"

// For finding a limit by bisection.
namespace corrow::expr {

// Limits are the float64s whose lower half is 0, which lie a millionth apart. These number them in order.
using Rank = int32_t;
inline constexpr Rank kLastRank = static_cast<Rank>(std::bit_cast<uint64_t>(kExactInFloat) >> 32) - 1;

inline double limit_at(Rank rank) {
  const auto size = std::bit_cast<double>(static_cast<uint64_t>(std::abs(rank)) << 32);
  return rank < 0 ? -size : size;
}

}  // namespace corrow::expr
