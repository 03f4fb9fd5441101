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
  // In place of a column: `r`, from the columns x, y and z. Only a band's box has it, and only with a `low`.
  static constexpr uint32_t kRadius = UINT32_MAX - 1;

  // Both are included. An integer is held against them as the nearest float64.
  double low = -std::numeric_limits<double>::infinity();
  double high = std::numeric_limits<double>::infinity();
  // An integer has all of these bits, and none of those. Both are 0 for a float, or if it may be negative.
  uint64_t ones = 0;
  uint64_t zeros = 0;
  uint32_t column = 0;
  uint16_t has_nan = 1;
  // Unless it is 0, the limits are just those of `ones` and `zeros` that are set in this other column, which
  // says whether each check was tried. Both have one type, and neither is negative.
  uint16_t gate = 0;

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
// `around` before some pair's prompt to `around` after its delayed event; if that is kNone, just the members.
//
// A pair is an event in `prompts`, and a later one in `delayed` that follows within `span`, lies within
// `reach` and has an equal `key`. If either lies in another segment, only `span` matters.
// With `unshaded`, that member also lies in no shadow, and the prompt casts none: see SkimRules::Shadow.
//
// A segment's bands have the same `rows` and `part`. Each of those rows lies in one band, whose box() holds
// it.
struct SkimRule {
  static constexpr uint32_t kNoKey = UINT32_MAX;
  static constexpr Nanos kNone = -1, kBand = -2;
  // Of the segment's stretches. It promises nothing in the others.
  enum Part : uint16_t { kAll, kCalm, kBursts };
  enum Member : uint16_t { kNeither, kPrompt, kDelayed };

  Nanos span = kNone;  // In a list; and kBand in a band.
  Nanos around = 0;
  double reach = std::numeric_limits<double>::infinity();
  uint32_t key = kNoKey;
  uint16_t nan_is_close = 1;  // Whether a distance of NaN lies within `reach`.
  uint16_t use = 0;           // Of 1,000 searches, by the writer's guess. It tells what to read ahead.
  RowSet rows;
  RowSet prompts;
  RowSet delayed;
  Part part = kAll;
  Member unshaded = kNeither;

  bool is_list() const { return span == kNone; }
  bool is_band() const { return span == kBand; }
  bool is_of_pairs() const { return span >= 0; }
  uint16_t box() const { return prompts.without[0]; }  // Of a band. With kNoBox it may have any of `rows`.
  bool covers(bool burst) const { return part != (burst ? kCalm : kBursts); }
};

struct SkimRules {
  // The first row of a stretch, and its time.
  struct Edge {
    uint64_t row;
    Nanos time;
  };

  // Each of the segment's rows in a box, such as a muon, casts one from 1 ns to `length` after its time.
  struct Shadow {
    Nanos length = 0;  // 0 if no rule asks.
    uint16_t box = 0;
  };

  // Throws kInternal if it is malformed.
  static SkimRules parse(std::string_view stored, const Schema& schema);
  Bytes encode() const;
  size_t bytes() const;
  uint64_t rows_in_bursts(uint64_t segment_rows) const;

  std::vector<ValueLimits> bounds;  // By column: they hold every row. Empty if they are not known.
  std::vector<Box> boxes;
  std::vector<SkimRule> all;  // Of layers 1 and up, which have ever more rows.
  // Ascending. They part the rows into stretches that are calm and bursts in turn. The first is calm.
  std::vector<Edge> edges;
  Shadow shadow;
};

}  // namespace corrow
