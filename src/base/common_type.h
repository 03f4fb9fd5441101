#pragma once

#include <algorithm>

#include "base/table.h"

namespace corrow {

inline bool is_signed(Type type) { return type >= Type::kInt8 && type <= Type::kInt64; }

// The one that best holds the values of both.
inline Type common_type(Type a, Type b) {
  if (a == b) return a;
  if (is_float(a) || is_float(b)) return Type::kFloat64;
  if (is_signed(a) == is_signed(b) || std::min(a, b) == Type::kBool) return std::max(a, b);
  return std::max(a, b) == Type::kUInt64 ? Type::kUInt64 : Type::kInt64;
}

}  // namespace corrow
