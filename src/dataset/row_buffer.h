#pragma once

#include <deque>

#include "base/table.h"

namespace corrow::dataset {

// Rows of one run, waiting to be taken out in event order. Rows that come in order are copied only once.
class RowBuffer {
 public:
  // `events` has rows, in event order, and the schema of the others.
  void add(Table events);

  // Removes the first `count` rows in event order.
  Table take(size_t count);

  size_t rows() const { return rows_; }
  size_t bytes() const { return bytes_; }

 private:
  std::deque<Table> parts_;
  bool in_order_ = true;  // Each part follows the one before.
  size_t rows_ = 0;
  size_t bytes_ = 0;
};

}  // namespace corrow::dataset
