#include "index/segment_rows.h"

#include <algorithm>

#include "index/segment_reader.h"
#include "index/wire.h"

namespace corrow {
namespace {

// Copies those of a block's rows that belong in `table`, which starts at row `first`. Returns how many.
size_t scatter_block(ByteSource& source, const Footer& footer, const Band& band, size_t block, uint32_t first,
                     Table& table) {
  Buffer numbers = read_piece(source, {footer, band, block, footer.row_column()});
  std::span<const uint32_t> rows = numbers.as<uint32_t>();
  require_well_formed(std::ranges::adjacent_find(rows, std::greater_equal()) == rows.end(), "rows ascend");
  size_t begin = std::ranges::lower_bound(rows, first) - rows.begin();
  size_t end = std::ranges::lower_bound(rows, first + table.rows) - rows.begin();
  for (size_t column = 0; column < table.columns.size() && begin < end; ++column) {
    Buffer values = read_piece(source, {footer, band, block, column});
    visit_type(footer.type(column), [&]<class T>(T) {
      std::span<T> to = table.columns[column].values<T>();
      std::span<const T> from = values.as<T>();
      for (size_t i = begin; i < end; ++i) to[rows[i] - first] = from[i];
    });
  }
  return end - begin;
}

}  // namespace

Table read_rows(ByteSource& source, const SegmentInfo& segment, uint32_t first, uint32_t count) {
  check(uint64_t{first} + count <= segment.rows, "the rows asked for lie within the segment");
  Footer footer = read_footer(source, segment);
  Table table = Table::zeros(footer.schema, count);
  size_t found = 0;
  for (const Band& band : footer.bands) {
    for (size_t block = 0; block < band.blocks.size(); ++block)
      if (band.blocks[block].last_row >= first && band.blocks[block].first_row < first + count)
        found += scatter_block(source, footer, band, block, first, table);
  }
  require_well_formed(found == count, "the bands hold every row");
  return table;
}

std::optional<uint32_t> rows_before_by_ends(const SegmentInfo& segment, Nanos time) {
  if (time <= segment.first_time) return 0;
  if (time > segment.last_time) return segment.rows;
  return std::nullopt;
}

uint32_t rows_before(ByteSource& source, const SegmentInfo& segment, Nanos time) {
  if (const auto rows = rows_before_by_ends(segment, time)) return *rows;
  return rows_before(read_footer(source, segment), time, [&](const PieceId& piece) {
    return std::make_shared<const Buffer>(read_piece(source, piece));
  });
}

uint32_t rows_before(const Footer& footer, Nanos time, const PieceReader& read) {
  size_t count = 0;
  for (const Band& band : footer.bands) {
    size_t block =
        std::ranges::lower_bound(band.blocks, time, {}, &BlockBounds::last_time) - band.blocks.begin();
    count += std::min<size_t>(block * kBlockRows, band.rows);
    if (block == band.blocks.size() || time <= band.blocks[block].first_time) continue;
    std::shared_ptr<const Buffer> values = read({footer, band, block, kTimeColumn});
    std::span<const Nanos> times = values->as<Nanos>();
    count += std::ranges::lower_bound(times, time) - times.begin();
  }
  return count;
}

Nanos time_of_row(SegmentCache& cache, const SegmentInfo& segment, uint32_t row) {
  std::shared_ptr<const Footer> footer = cache.footer(segment);
  for (const Band& band : footer->bands) {
    size_t block =
        std::ranges::lower_bound(band.blocks, row, {}, &BlockBounds::last_row) - band.blocks.begin();
    if (block == band.blocks.size()) continue;
    std::shared_ptr<const Buffer> numbers = cache.piece({*footer, band, block, footer->row_column()});
    std::span<const uint32_t> rows = numbers->as<uint32_t>();
    if (auto found = std::ranges::lower_bound(rows, row); found != rows.end() && *found == row)
      return cache.piece({*footer, band, block, kTimeColumn})->as<Nanos>()[found - rows.begin()];
  }
  fail(Fault::kInternal, "the bands of a segment lack its row {}", row);
}

}  // namespace corrow
