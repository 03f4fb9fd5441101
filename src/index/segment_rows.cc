#include "index/segment_rows.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "index/bands.h"
#include "index/units.h"

namespace corrow {
namespace {

std::unique_ptr<RowSource> plain_source(const Footer& footer, ByteSource& source) {
  return row_source(
      footer, [&](const PiecePlace& piece) { return std::make_shared<Buffer>(footer.read(source, piece)); });
}

}  // namespace

std::unique_ptr<RowSource> row_source(const Footer& footer, PieceReader read) {
  return footer.is_banded() ? band_source(footer, std::move(read)) : unit_source(footer, std::move(read));
}

Table read_rows(ByteSource& source, const SegmentInfo& segment, uint32_t first, uint32_t count) {
  check(uint64_t{first} + count <= segment.rows, "the rows asked for lie within the segment");
  const Footer footer = read_footer(source, segment);
  Table table = Table::zeros(footer.schema, count);
  std::vector<uint32_t> rows(count);
  std::ranges::iota(rows, first);
  std::vector<WantedColumn> columns;
  for (Column& column : table.columns) columns.push_back({columns.size(), column.data.data()});
  plain_source(footer, source)->gather(rows, columns);
  return table;
}

std::vector<Address> pieces_of_rows(const Footer& footer, uint32_t first, uint32_t count) {
  std::vector<PiecePlace> pieces = band_pieces(footer, first, first + count);
  if (!footer.is_banded())
    pieces.assign_range(footer.block_places | std::views::take(parts_for(first + count, kBlockRows)) |
                        std::views::drop(first / kBlockRows));
  std::vector<Address> addresses;
  for (const PiecePlace& piece : pieces)
    if (!footer.in_tail(piece)) addresses.push_back(footer.address_of(piece));
  return addresses;
}

std::optional<uint32_t> rows_before_by_ends(const SegmentInfo& segment, Nanos time) {
  if (time <= segment.first_time) return 0;
  if (time > segment.last_time) return segment.rows;
  return std::nullopt;
}

uint32_t rows_before(ByteSource& source, const SegmentInfo& segment, Nanos time) {
  if (const auto rows = rows_before_by_ends(segment, time)) return *rows;
  const Footer footer = read_footer(source, segment);
  return rows_before(footer, *plain_source(footer, source), time);
}

uint32_t rows_before(const Footer& footer, RowSource& rows, Nanos time) {
  auto first_row = [&](Nanos BlockBounds::* end) -> uint32_t {
    const size_t block = std::ranges::lower_bound(footer.blocks, time, {}, end) - footer.blocks.begin();
    return std::min<size_t>(block * kBlockRows, footer.rows);
  };
  const uint32_t first = first_row(&BlockBounds::last_time);
  uint32_t low = first, high = std::max(first, first_row(&BlockBounds::first_time));
  if (low == high) return low;
  // Narrows those two by the unit of a row between them. Returns whether the row lies before `time`.
  auto try_unit = [&](uint32_t row) {
    const uint32_t start = row / kUnitRows * kUnitRows, count = std::min(kUnitRows, footer.rows - start);
    std::array<uint32_t, kUnitRows> own;
    std::array<Nanos, kUnitRows> times;
    std::ranges::iota(own, start);
    rows.gather(std::span(own).first(count), {{{kTimeColumn, reinterpret_cast<char*>(times.data())}}});
    const uint32_t found =
        start + (std::lower_bound(times.begin(), times.begin() + count, time) - times.begin());
    if (found > start) low = found;
    if (found < start + count) high = found;
    return row < found;
  };
  // Each unit is a read, so it starts where even times would put the row, and takes ever longer steps.
  const BlockBounds& block = footer.blocks[first / kBlockRows];
  const double share = static_cast<double>(time_between(block.first_time, time)) /
                       (static_cast<double>(time_between(block.first_time, block.last_time)) + 1);
  for (int64_t row = low + static_cast<uint32_t>(share * (high - low)), step = kUnitRows;
       low <= row && row < high; step *= 2)
    row += try_unit(row) ? step : -step;
  while (low < high) try_unit(std::midpoint(low, high));
  return low;
}

Nanos time_of_row(RowSource& rows, uint32_t row) {
  Nanos time = 0;
  const WantedColumn column{kTimeColumn, reinterpret_cast<char*>(&time)};
  rows.gather({&row, 1}, {&column, 1});
  return time;
}

}  // namespace corrow
