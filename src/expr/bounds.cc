#include "expr/bounds.h"

#include <algorithm>
#include <limits>

namespace corrow::expr {
namespace {

// Right for any function that is monotonic in each operand.
template <class Function>
std::optional<Bounds> at_corners(const Bounds& left, const Bounds& right, Function function) {
  std::optional<Bounds> result;
  for (Wide a : {left.low, left.high}) {
    for (Wide b : {right.low, right.high}) {
      std::optional<Wide> value = function(a, b);
      if (!value) return std::nullopt;
      Bounds corner{*value, *value};
      result = result ? result->joined(corner) : corner;
    }
  }
  return result;
}

// Zero, the values and their negatives.
std::optional<Bounds> mirrored(const Bounds& bounds) { return at_corners(bounds, {-1, 1}, checked_multiply); }

// All values of as many bits as these have.
Bounds filled(const Bounds& bounds) {
  Wide ones = 0;
  while (ones < bounds.high || ~ones > bounds.low) ones = ones * 2 + 1;
  return {bounds.low < 0 ? ~ones : 0, ones};
}

}  // namespace

Bounds Bounds::of(Type type) {
  return visit_type(type, []<class T>(T) -> Bounds {
    if constexpr (std::is_integral_v<T>)
      return {std::numeric_limits<T>::min(), std::numeric_limits<T>::max()};
    return {};
  });
}

Rep Bounds::rep() const {
  return within(of(Type::kInt64)) ? Rep::kInt : within(of(Type::kUInt64)) ? Rep::kUInt : Rep::kWide;
}

std::optional<Bounds> result_bounds(Op op, const Bounds& left, const Bounds& right) {
  using enum Op;
  switch (op) {
    case kAdd:
      return at_corners(left, right, checked_add);
    case kSubtract:
      return at_corners(left, right, checked_subtract);
    case kMultiply:
      return at_corners(left, right, checked_multiply);
    case kFloorDivide:
      if (right.low <= 0) return mirrored(left);
      return at_corners(left, right, floor_divide<Wide>);
    case kModulo:
      return right.joined({0, 0});
    case kMin:
      return Bounds{std::min(left.low, right.low), std::min(left.high, right.high)};
    case kMax:
      return Bounds{std::max(left.low, right.low), std::max(left.high, right.high)};
    case kBitAnd:
      if (left.low >= 0 && right.low >= 0) return Bounds{0, std::min(left.high, right.high)};
      if (left.low >= 0 || right.low >= 0) return Bounds{0, left.low >= 0 ? left.high : right.high};
      return filled(left.joined(right));
    case kBitOr:
      return filled(left.joined(right));
    case kShiftLeft:
      return at_corners(left, right, [](Wide a, Wide b) { return checked_multiply(a, Wide{1} << b); });
    case kShiftRight:
      return at_corners(left, right, [](Wide a, Wide b) { return a >> b; });
      // clang-format off
    case kNumber: case kInput: case kAnd: case kOr: case kNot: case kLess: case kLessEqual: case kEqual:
    case kNotEqual: case kLessOrGreater: case kDivide: case kPower: case kNegate: case kBitNot: case kSqrt:
    case kAbs: case kIsNan: case kInt: case kFloor: case kExp: case kLog: case kLog10: case kSin: case kCos:
    case kAsin: case kAcos: case kAtan: case kTanh: case kAtan2: case kWhere: case kLineDistance:
    case kLookup:
      break;
      // clang-format on
  }
  return std::nullopt;
}

}  // namespace corrow::expr
