#pragma once

#include <array>
#include <limits>
#include <string_view>
#include <vector>

#include "base/table.h"

// What a segment promises of its skims, in exact values. A search relies on nothing else: see docs/skims.md.
namespace corrow {

// Some values of one column.
struct ValueLimits {
  // Both are included. An integer is held against them as the nearest float64.
  double low = -std::numeric_limits<double>::infinity();
  double high = std::numeric_limits<double>::infinity();
  // An integer has all of these bits, and none of those. Both are 0 for a float, or if it may be negative.
  uint64_t ones = 0;
  uint64_t zeros = 0;
  uint32_t column = 0;
  uint32_t has_nan = 1;

  bool operator==(const ValueLimits&) const = default;
};

// The rows whose values lie within all these limits, and within SkimRules::bounds.
using Box = std::vector<ValueLimits>;

// The rows that lie in neither of two boxes, such as "small" and "huge".
struct RowSet {
  static constexpr uint16_t kNoBox = UINT16_MAX;

  std::array<uint16_t, 2> without{kNoBox, kNoBox};  // In SkimRules::boxes.

  auto operator<=>(const RowSet&) const = default;
};

// A list has all the segment's rows that lie in `rows`. A skim of pairs has those of them that lie from
// `around` before some pair's prompt to `around` after its delayed event.
//
// A pair is an event in `prompts`, and a later one in `delayed` that follows within `span`, lies within
// `reach` and has an equal `key`. If either lies in another segment, only `span` matters.
struct SkimRule {
  static constexpr uint32_t kNoKey = UINT32_MAX;
  static constexpr Nanos kNone = -1;

  Nanos span = kNone;  // In a list.
  Nanos around = 0;
  double reach = std::numeric_limits<double>::infinity();
  uint32_t key = kNoKey;
  uint32_t nan_is_close = 1;  // Whether a distance of NaN lies within `reach`.
  RowSet rows;
  RowSet prompts;
  RowSet delayed;
  uint32_t unused = 0;

  bool is_list() const { return span == kNone; }
};

struct SkimRules {
  // Throws kInternal if it is malformed.
  static SkimRules parse(std::string_view stored, const Schema& schema);
  Bytes encode() const;
  size_t bytes() const;

  std::vector<ValueLimits> bounds;  // By column: they hold every row. Empty if they are not known.
  std::vector<Box> boxes;
  std::vector<SkimRule> all;  // Of layers 1 and up, which have ever more rows.
};

}  // namespace corrow
