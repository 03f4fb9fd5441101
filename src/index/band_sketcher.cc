#include "index/band_sketcher.h"

#include <ranges>

#include "index/bands.h"
#include "index/code_column.h"
#include "index/ticks.h"

namespace corrow {

namespace {

Buffer buffer_of(std::string_view bytes) {
  Buffer buffer(bytes.size());
  std::ranges::copy(bytes, buffer.as<char>().begin());
  return buffer;
}

}  // namespace

BandSketcher::BandSketcher(const Footer& footer, PieceReader read)
    : footer_(footer), source_(band_source(footer, std::move(read))), rows_(Table::zeros(footer.schema)) {
  rows_.rows = footer.rows;
}

void BandSketcher::read(std::span<const size_t> columns) {
  std::vector<size_t> missing;
  for (const size_t column : columns)
    if (rows_.columns[column].data.empty()) missing.push_back(column);
  std::vector<Bytes> values;
  for (const size_t column : missing) values.emplace_back(rows_.rows * width(footer_.schema[column].type), 0);
  for (uint32_t first = 0; first < rows_.rows && !missing.empty(); first += kBlockRows) {
    std::vector<WantedColumn> wanted;
    for (auto&& [column, data] : std::views::zip(missing, values))
      wanted.push_back({column, &data[first * width(footer_.schema[column].type)]});
    source_->gather(
        std::vector(std::from_range, std::views::iota(first, std::min(first + kBlockRows, footer_.rows))),
        wanted);
  }
  for (auto&& [column, data] : std::views::zip(missing, values)) rows_.columns[column].data = std::move(data);
}

Buffer BandSketcher::ticks() {
  read(std::array{kTimeColumn});
  Buffer stored = Buffer::for_scans(Ticks::stored_bytes(rows_.rows));
  Ticks::encode(rows_.columns[kTimeColumn].values<Nanos>(), stored.as<char>().data());
  return stored;
}

std::pair<Bytes, Buffer> BandSketcher::encode(size_t column) {
  const auto axes = position_columns(footer_.schema);
  const bool is_place = column >= footer_.schema.size() || (axes && std::ranges::contains(*axes, column));
  std::vector<size_t> needed{kTimeColumn};
  is_place ? needed.append_range(*axes) : needed.push_back(column);
  read(needed);
  Buffer codes = Buffer::for_scans(rows_.rows);
  Bytes book = Coder(rows_).encode(column, codes.as<uint8_t>().data());
  if (!is_place) std::exchange(rows_.columns[column].data, {});
  const size_t length = pack_codes(codes.as<uint8_t>());
  return {std::move(book), length < codes.size() ? buffer_of({codes.data(), length}) : std::move(codes)};
}

Buffer BandSketcher::book(size_t column) {
  auto [bytes, codes] = encode(column);
  codes_.insert_or_assign(column, std::move(codes));
  return buffer_of(bytes);
}

Buffer BandSketcher::codes(size_t column) {
  if (auto made = codes_.extract(column)) return std::move(made.mapped());
  if (column < footer_.time_byte_column(0)) return encode(column).second;
  read(std::array{kTimeColumn});
  Buffer bytes = Buffer::for_scans(rows_.rows);
  encode_time_byte(rows_, column - footer_.time_byte_column(0), bytes.as<char>().data());
  return bytes;
}

}  // namespace corrow
