#pragma once

#include "base/table.h"
#include "base/threads.h"

namespace corrow::dataset {

// Rows of one run, waiting to be taken out in event order. Rows that come in order are copied only once.
class RowBuffer {
 public:
  // `events` has rows, in event order, and the schema of the others. The buffer is emptied at about
  // `full_rows`. The free threads of `helpers` share the copying.
  void add(Table events, size_t full_rows, ThreadPool* helpers = nullptr);

  // Removes the first `count` rows in event order.
  Table take(size_t count);

  // Of the rows that are waiting, which have that column.
  std::span<Address> addresses() { return held_.columns.back().values<Address>(); }

  size_t rows() const { return held_.rows; }
  size_t bytes() const { return held_.bytes(); }

 private:
  Table held_;
  bool in_order_ = true;
};

}  // namespace corrow::dataset
