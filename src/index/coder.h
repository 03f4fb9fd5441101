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

  // Writes a code for each row, and returns the stored book. Columns are numbered as in Footer::sketch. It
  // reads only `time` and that column, or for a position all three. Safe to call from many threads.
  Bytes encode(size_t column, uint8_t* codes) const;

 private:
  struct Grid {
    std::array<double, 3> origins;
    double step;
  };

  Grid choose_grid() const;

  const Table& rows_;
  std::vector<uint32_t> sample_;
  size_t codes_;  // A small segment gets fewer, so that its books stay smaller than its rows.
  std::optional<std::array<size_t, 3>> axes_;
};

// Writes byte 0 or 1 of each row's time.
void encode_time_byte(const Table& rows, size_t byte, char* out);

}  // namespace corrow
