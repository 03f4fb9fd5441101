#pragma once

#include <functional>
#include <memory>
#include <ranges>
#include <span>

#include "index/footer.h"

namespace corrow {

inline constexpr uint32_t kUnitRows = 64;

// A column of the segment's schema, and room for a value for each row asked for.
struct WantedColumn {
  size_t column;
  char* out;
};

// The exact values of one segment's rows, for one thread. It keeps what it has lately read.
class RowSource {
 public:
  virtual ~RowSource() = default;

  // `rows` ascend. Throws kInternal if the segment is malformed.
  virtual void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) = 0;
};

inline Nanos time_of_row(RowSource& rows, uint32_t row) {
  Nanos time = 0;
  rows.gather({&row, 1}, {{{kTimeColumn, reinterpret_cast<char*>(&time)}}});
  return time;
}

inline uint32_t rows_before(const Footer& footer, RowSource& rows, Nanos time) {
  const auto first_row = [&](Nanos BlockBounds::* end) -> uint32_t {
    const size_t block = std::ranges::lower_bound(footer.blocks, time, {}, end) - footer.blocks.begin();
    return std::min<size_t>(block * kBlockRows, footer.rows);
  };
  const uint32_t first = first_row(&BlockBounds::last_time);
  const auto all = std::views::iota(first, std::max(first, first_row(&BlockBounds::first_time)));
  return first + (std::ranges::partition_point(all, [&](uint32_t row) { return time_of_row(rows, row) < time; }) -
                  all.begin());
}

}  // namespace corrow
