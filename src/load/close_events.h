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
  // Whether they are not, and in some column each has the value of another stored event of its own time.
  bool have_traded(size_t row, size_t other) const;

 private:
  // A bit for each column.
  struct Likeness {
    uint64_t kept = 0;
    uint64_t traded = 0;
  };

  bool is_close(size_t row) const;

  const Table& events_;
  std::vector<size_t> telling_;  // The columns that can tell events apart.
  Nanos close_;
  std::vector<Likeness> likeness_;
};

}  // namespace corrow::dataset
