#pragma once

#include <optional>

#include "base/table.h"

namespace corrow::dataset {

inline constexpr size_t kStretchRows = 128;
// How far off most stretches are looked for. Those where a slip could begin are looked for everywhere.
inline constexpr size_t kNearRows = 256;

// From `event` on, the uploaded events have in `column` the values of the stored ones from `other` on.
struct Slip {
  std::string column;  // Empty if nothing shows either that they are those events, or that they are not.
  uint64_t event = 0;
  uint64_t other = 0;
};

// Evenly spaced times can't show that numbers have slipped, but other columns can. This looks at a stretch of
// `events` from `row`, which has the number of the `stored` row `at`. Both tables are in event order. Call it
// for every row; it picks those that are worth a look.
std::optional<Slip> find_slip(const Table& events, size_t row, const Table& stored, size_t at);

// Other stored rows that a stretch could be.
struct Rivals {
  std::optional<Slip> earlier;
  std::optional<Slip> later;
  std::optional<Slip> likelier;  // A column rises and falls as it did there, and not as at its own place.
};

// Looks throughout `stored`, for the stretch of that many `rows`. There are none unless it has the numbers of
// the stored rows from `at` on.
Rivals find_rivals(const Table& events, size_t row, size_t rows, const Table& stored, size_t at);

}  // namespace corrow::dataset
