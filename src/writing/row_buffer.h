#pragma once

#include <algorithm>

#include "base/table.h"
#include "base/threads.h"
#include "writing/spares.h"

namespace corrow::dataset {

// Rows of one run, waiting to be taken out in event order. Rows that come in order are copied only once.
class RowBuffer {
 public:
  // `events` has rows, in event order, and the schema of the others. The buffer is emptied at about
  // `full_rows`. The free threads of `helpers` share the copying. A large buffer moves into one of `spares`.
  void add(Table events, size_t full_rows, ThreadPool* helpers = nullptr, Spares<Table>* spares = nullptr);

  // Removes the first `count` rows in event order.
  Table take(size_t count);

  // Of the rows that are waiting, which have that column.
  std::span<Address> addresses(size_t columns_after) {
    return (held_.columns.rbegin() + columns_after)->values<Address>();
  }

  size_t rows() const { return held_.rows; }
  // Of memory, which may be more than the rows take.
  size_t bytes() const { return std::max(held_.bytes(), inherited_bytes_); }

 private:
  void fetch_ahead(size_t full_rows, ThreadPool* helpers);

  Table held_;
  size_t fetched_rows_ = 0;  // Those that the pages are there for.
  size_t inherited_bytes_ = 0;
  bool large_ = false;
  bool in_order_ = true;
};

}  // namespace corrow::dataset
