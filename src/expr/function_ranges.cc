#include "expr/function_ranges.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "expr/lookup.h"
#include "expr/real_division.h"

namespace corrow::expr {
namespace {

using std::numbers::pi;

constexpr Range kNoNumber{kInfinity, -kInfinity};
// A place that spans more of a table's cells gets the range of them all.
constexpr size_t kMostCellsRead = 1024;

Range joined(const Range& a, const Range& b) { return {std::min(a.low, b.low), std::max(a.high, b.high)}; }
bool holds(const Range& range, double value) { return range.low <= value && value <= range.high; }
double size_of(const Range& range) { return std::max(-range.low, range.high); }

// The C library's float64 functions are quick, and off by an ulp or two.
Range loosened(Range range) {
  constexpr double kError = 0x1p-48, kLargest = std::numeric_limits<double>::max();
  constexpr double kTiny = std::numeric_limits<double>::min();
  const double low = std::min(range.low, kLargest), high = std::max(range.high, -kLargest);
  return {low - std::abs(low) * kError - kTiny, high + std::abs(high) * kError + kTiny};
}

// For a function that is monotonic in each operand.
Range at_corners(const Range& a, const Range& b, auto function) {
  auto along_a = [&](double y) {
    const double first = function(a.low, y), last = a.low == a.high ? first : function(a.high, y);
    return Range{std::min(first, last), std::max(first, last)};
  };
  return b.low == b.high ? along_a(b.low) : joined(along_a(b.low), along_a(b.high));
}

// For one that is monotonic in its domain, and NaN outside.
Estimate monotonic(const Estimate& value, double (*function)(double), Range domain = {}) {
  const Range inside{std::max(value.range.low, domain.low), std::min(value.range.high, domain.high)};
  if (inside.low > inside.high) return {kNoNumber};
  return {loosened(at_corners(inside, {0, 0}, [&](double x, double) { return function(x); })),
          value.nan || inside != value.range};
}

// `peak` is an angle at which `function` is 1.
Estimate wave(const Estimate& angle, double (*function)(double), double peak) {
  const auto [low, high] = angle.range;
  if (!(size_of(angle.range) < 1e6)) return {{-1, 1}, angle.nan || std::isinf(size_of(angle.range))};
  auto passes = [&](double at) {
    return std::ceil((low - at) / (2 * pi) - 1e-8) <= std::floor((high - at) / (2 * pi) + 1e-8);
  };
  const Range ends = monotonic(angle, function).range;
  return {{passes(peak + pi) ? -1 : ends.low, passes(peak) ? 1 : ends.high}, angle.nan};
}

// Nullopt unless the kernel's is the true quotient, rounded down.
std::optional<Range> floor_quotient(const Range& a, const Range& b) {
  if (holds(b, 0) || !(std::max(size_of(a), size_of(b)) < 1e300)) return std::nullopt;
  const Range quotient = at_corners(a, b, real_floor_divide);
  return size_of(quotient) < 0x1p48 ? std::optional(quotient) : std::nullopt;
}

Estimate modulo(const Estimate& left, const Estimate& right) {
  const Range &a = left.range, &b = right.range;
  const bool nan = left.nan || right.nan || holds(b, 0) || std::isinf(size_of(a));
  if (const auto turns = floor_quotient(a, b); b.low == b.high && turns && turns->low == turns->high)
    return {widened(at_corners(a, b, real_modulo)), nan};
  return {joined(b, {0, 0}), nan};
}

// The first and the end of the keys that a value may have. Sets `misses` if it may have none.
std::pair<size_t, size_t> keys_within(const Keys& keys, const Range& range, bool& misses) {
  auto whole = [](double value) {
    return value >= 0x1p63 ? INT64_MAX : value <= -0x1p63 ? INT64_MIN : static_cast<int64_t>(value);
  };
  const int64_t low = whole(std::ceil(range.low)), high = whole(std::floor(range.high));
  const size_t first = std::ranges::lower_bound(keys.last, low) - keys.last.begin();
  const size_t end = std::max<size_t>(first, std::ranges::upper_bound(keys.first, high) - keys.first.begin());
  misses = misses || first == end || end - first > kMostCellsRead || keys.first[first] > low ||
           keys.last[end - 1] < high;
  for (size_t key = first + 1; key < end && !misses; ++key) misses = keys.first[key] - 1 > keys.last[key - 1];
  return {first, end};
}

std::pair<size_t, size_t> bins_within(const Edges& edges, const Range& range, bool& misses) {
  auto cell = [&](double value) -> size_t {
    return std::ranges::upper_bound(edges.real, value) - edges.real.begin();
  };
  const size_t low = cell(range.low), high = cell(range.high);
  misses |= low == 0 || high > edges.bins();
  return {std::max<size_t>(low, 1) - 1, std::min(high, edges.bins())};
}

struct Stretch {
  size_t first;
  size_t end;
  size_t length;  // Of the whole axis.
};

void add_cells(const Lookup& table, std::span<const Stretch> axes, size_t cell, Estimate& all) {
  if (axes.empty()) {
    const double value = table.values[cell];
    all.nan |= std::isnan(value);
    all.range = joined(all.range, {value, value});
    return;
  }
  for (size_t index = axes.front().first; index < axes.front().end; ++index)
    add_cells(table, axes.subspan(1), cell * axes.front().length + index, all);
}

// Both have numbers. A function of a single operand ignores `right`.
Estimate of_numbers(Op op, const Estimate& left, const Estimate& right) {
  const Range &a = left.range, &b = right.range;
  using enum Op;
  switch (op) {
    case kFloorDivide:
      return floor_quotient(a, b)
          .transform([&](const Range& range) { return Estimate{range, left.nan || right.nan}; })
          .value_or(Estimate{});
    case kModulo:
      return modulo(left, right);
    case kInt:
      return {{std::trunc(a.low), std::trunc(a.high)}, left.nan || size_of(a) >= 0x1p63};
    case kFloor:
      return {{std::floor(a.low), std::floor(a.high)}, left.nan};
    case kExp: {
      Estimate value = monotonic(left, std::exp);
      value.range.low = std::max(value.range.low, 0.0);
      return value;
    }
    case kLog:
      return monotonic(left, std::log, {0, kInfinity});
    case kLog10:
      return monotonic(left, std::log10, {0, kInfinity});
    case kSin:
      return wave(left, std::sin, pi / 2);
    case kCos:
      return wave(left, std::cos, 0);
    case kAsin:
      return monotonic(left, std::asin, {-1, 1});
    case kAcos:
      return monotonic(left, std::acos, {-1, 1});
    case kAtan:
      return monotonic(left, std::atan);
    case kTanh:
      return monotonic(left, std::tanh);
    case kAtan2: {
      const bool may_jump = holds(a, 0) && b.low <= 0;
      return {loosened(may_jump ? Range{-pi, pi}
                                : at_corners(a, b, [](double y, double x) { return std::atan2(y, x); })),
              left.nan || right.nan};
    }
      // clang-format off
    case kNumber: case kInput: case kAnd: case kOr: case kNot: case kLess: case kLessEqual: case kEqual:
    case kNotEqual: case kLessOrGreater: case kAdd: case kSubtract: case kMultiply: case kDivide:
    case kPower: case kNegate: case kBitAnd: case kBitOr: case kBitNot: case kShiftLeft: case kShiftRight:
    case kSqrt: case kAbs: case kMin: case kMax: case kIsNan: case kWhere: case kLineDistance: case kLookup:
      break;
      // clang-format on
  }
  return {};
}

Estimate estimate_power(const Estimate& base, const Estimate& exponent) {
  const Range &a = base.range, &b = exponent.range;
  Estimate all{kNoNumber, base.nan || exponent.nan};
  if ((base.nan && (holds(b, 0) || exponent.nan)) || (exponent.nan && holds(a, 1))) all.range = {1, 1};
  if (!base.has_numbers() || !exponent.has_numbers()) return all;
  auto of_sizes = [&](double least, double most) {
    const Range power = loosened(
        at_corners({std::abs(least), std::abs(most)}, b, [](double x, double y) { return std::pow(x, y); }));
    return Range{std::max(power.low, 0.0), power.high};
  };
  if (a.high >= 0) all.range = joined(all.range, of_sizes(std::max(a.low, 0.0), a.high));
  if (a.low > 0) return all;
  // The base may be negative, or -0.
  const bool is_known = b.low == b.high && std::abs(b.low) < kExactInFloat;
  const bool is_whole = is_known && b.low == std::trunc(b.low), is_odd = is_whole && std::fmod(b.low, 2) != 0;
  all.nan |= !is_whole && a.low < 0;
  if (is_known && !is_whole && std::isfinite(a.low)) return all;
  const Range size = of_sizes(std::min(a.high, 0.0), a.low);
  if (!is_odd) all.range = joined(all.range, size);
  if (is_odd || !is_known) all.range = joined(all.range, {-size.high, -size.low});
  return all;
}

Estimate estimate_lookup(const Lookup& table, std::span<const Estimate> place) {
  if (!std::ranges::all_of(place, &Estimate::has_numbers)) return {kNoNumber};
  Estimate all{kNoNumber, std::ranges::any_of(place, &Estimate::nan)};
  absl::InlinedVector<Stretch, 8> axes;
  size_t cells = 1;
  for (const Keys& keys : table.keys) {
    const auto [first, end] = keys_within(keys, place[axes.size()].range, all.nan);
    axes.push_back({first, end, keys.size()});
  }
  for (const Edges& edges : table.axes) {
    const auto [first, end] = bins_within(edges, place[axes.size()].range, all.nan);
    axes.push_back({first, end, edges.bins()});
  }
  for (const Stretch& axis : axes) cells *= axis.end - axis.first;
  if (cells > kMostCellsRead) return {table.range, all.nan || table.has_nan || !table.listed.empty()};
  if (cells > 0) add_cells(table, axes, 0, all);
  all.range = widened(all.range);
  return all;
}

}  // namespace

Estimate estimate_function(const Node& node, std::span<const Estimate> operands) {
  if (node.op == Op::kLookup) return estimate_lookup(*node.table, operands);
  const Estimate &left = operands.front(), &right = operands.back();
  if (node.op == Op::kPower) return estimate_power(left, right);
  return left.has_numbers() && right.has_numbers() ? of_numbers(node.op, left, right) : Estimate{kNoNumber};
}

}  // namespace corrow::expr
