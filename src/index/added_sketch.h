#pragma once

#include <optional>

#include "base/table.h"
#include "index/buffer.h"

namespace corrow {

// Makes the books and codes of those columns of a joined segment for which it stores none. They are numbered
// from 0. For one thread.
class AddedSketch {
 public:
  virtual ~AddedSketch() = default;

  virtual size_t columns() const = 0;
  virtual std::optional<size_t> column_of(std::string_view name) const = 0;
  // If it has x, y and z. The next column is `rho`.
  virtual std::optional<size_t> r_column() const = 0;
  virtual Type type(size_t column) const = 0;
  // A hash of where the column's values come from. With the segment, it names them in the cache.
  virtual uint64_t id(size_t column) = 0;
  // False while it is cheaper to read the column's values for the few rows that searches are left with.
  virtual bool is_worth_coding(size_t column) const = 0;

  // As they would be stored. A null has code 0, and counts as NaN.
  virtual Buffer book(size_t column) = 0;
  virtual Buffer codes(size_t column) = 0;
};

}  // namespace corrow
