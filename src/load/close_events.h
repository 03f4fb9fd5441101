#pragma once

#include <vector>

#include "base/table.h"

namespace corrow::dataset {

// Tells apart, by their other columns, uploaded events that lie too close for their times to do so.
class CloseEvents {
 public:
  // `events` has rows, in event order, and outlives this.
  explicit CloseEvents(const Table& events);

  // Notes that `row` has the number of a stored event.
  void compare(uint32_t row, const Table& stored, uint32_t stored_row);

  // Whether some column differs between the two, and is as it was stored in each.
  bool are_distinct(size_t row, size_t other) const;

 private:
  bool is_close(size_t row) const;

  const Table& events_;
  std::vector<size_t> telling_;  // The columns that can tell events apart.
  Nanos close_;
  std::vector<uint64_t> kept_;  // For each row, a bit for each column.
};

}  // namespace corrow::dataset
