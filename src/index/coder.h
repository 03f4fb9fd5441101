#pragma once

#include <array>
#include <optional>
#include <vector>

#include "index/book.h"

namespace corrow {

// Chooses the codes of one segment's sketch. The choice only bears on speed: see Book.
class Coder {
 public:
  // Keeps a reference to `rows`, which are in event order.
  explicit Coder(const Table& rows);

  // Columns are numbered as in Footer::sketch.
  bool has_codes(size_t column) const;
  // Writes a code for each row, and returns the stored book. Safe to call from many threads.
  Bytes encode(size_t column, uint8_t* codes) const;

 private:
  struct Grid {
    std::array<size_t, 3> columns;
    std::array<double, 3> origins;
    double step;
  };

  std::optional<Grid> choose_grid() const;

  const Table& rows_;
  std::vector<uint32_t> sample_;
  size_t codes_;  // A small segment gets fewer, so that its books stay smaller than its rows.
  std::optional<Grid> grid_;
};

}  // namespace corrow
