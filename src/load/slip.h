#pragma once

#include <optional>

#include "base/table.h"

namespace corrow::dataset {

// From `event` on, the uploaded events have in `column` the values of the stored ones from `other` on.
struct Slip {
  std::string column;
  uint64_t event = 0;
  uint64_t other = 0;
};

// Evenly spaced times can't show that numbers have slipped, but other columns can. This looks at a stretch of
// `events` from `row`, which has the number of the `stored` row `at`. Both tables are in event order. Call it
// for every row; it picks those that are worth a look.
std::optional<Slip> find_slip(const Table& events, size_t row, const Table& stored, size_t at);

}  // namespace corrow::dataset
