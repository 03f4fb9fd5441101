#include "index/segment_rows.h"

#include <algorithm>
#include <ranges>

#include "index/directory.h"
#include "index/old_formats.h"
#include "index/segment_cache.h"

namespace corrow {
namespace {

// Takes from a column's values, which start at row `from`, those of the table's rows, which start at `first`.
void take_rows(std::string_view values, size_t from, size_t first, Column& column) {
  const size_t bytes = width(column.field.type), start = std::max(from, first);
  const size_t at = (start - first) * bytes;
  values.copy(&column.data[at], column.data.size() - at, (start - from) * bytes);
}

}  // namespace

Table read_rows(ByteSource& source, const SegmentInfo& segment, uint32_t first, uint32_t count,
                const Foresight& foresee) {
  check(uint64_t{first} + count <= segment.rows, "the rows asked for lie within the segment");
  if (foresee) foresee({&segment.footer, 1});
  const Footer footer = read_footer(source, segment);
  const auto tell_of = [&](std::span<const PiecePlace> pieces) {
    std::vector<Address> addresses;
    for (const PiecePlace& piece : pieces)
      if (!footer.in_tail(piece) && piece.length > 0) addresses.push_back(footer.address_of(piece));
    if (foresee && !addresses.empty()) foresee(addresses);
  };
  const auto read = [&](const PiecePlace& piece) { return footer.read(source, piece); };
  const auto parts = [&](size_t rows) {
    return std::views::iota(first / rows, parts_for(first + count, rows));
  };
  Table table = Table::zeros(footer.schema, count);
  if (count == 0) return table;

  if (footer.old) {
    tell_of(old_pieces(footer, first, first + count));
    OldReader reader(footer, read);
    Buffer values(kBlockRows * sizeof(Address));
    for (const size_t block : parts(kBlockRows)) {
      for (auto&& [index, column] : std::views::enumerate(table.columns)) {
        reader.decode(index, block, values.as<char>().data());
        take_rows(values.view().substr(0, kBlockRows * width(column.field.type)), block * kBlockRows, first,
                  column);
      }
    }
    return table;
  }

  tell_of(footer.layers.front().columns);
  std::vector<TileDirectory> directories;
  for (auto&& [index, column] : std::views::enumerate(table.columns)) {
    Buffer piece = read(footer.layers.front().columns[index]);
    const TileDirectory& directory = directories.emplace_back(footer, 0, index, piece.view());
    if (is_one_piece(footer.rows))
      take_rows(directory.decode_chunk(0, std::move(piece)).view(), 0, first, column);
  }
  if (is_one_piece(footer.rows)) return table;

  // Whole chunks, and single tiles at either end.
  const auto for_each_piece = [&, tiles = parts(kTileRows)](auto visit) {
    for (auto&& [directory, column] : std::views::zip(directories, table.columns)) {
      for (size_t tile = tiles.front(), end = 0; tile <= tiles.back(); tile = end) {
        end = std::min(tile + kChunkTiles, directory.tiles());
        const bool is_chunk = tile % kChunkTiles == 0 && end <= tiles.back() + 1;
        if (!is_chunk) end = tile + 1;
        visit(is_chunk ? directory.place_of_chunk(tile / kChunkTiles) : directory.place(tile), directory,
              tile, end, column);
      }
    }
  };
  std::vector<PiecePlace> pieces;
  for_each_piece([&](const PiecePlace& piece, auto&&...) { pieces.push_back(piece); });
  tell_of(pieces);
  for_each_piece(
      [&](const PiecePlace& piece, const TileDirectory& directory, size_t tile, size_t end, Column& column) {
        take_rows(directory.decode(tile, end, read(piece).data()).view(), tile * kTileRows, first, column);
      });
  return table;
}

std::optional<uint32_t> rows_before_by_ends(const SegmentInfo& segment, Nanos time) {
  if (time <= segment.first_time) return 0;
  if (time > segment.last_time) return segment.rows;
  return std::nullopt;
}

uint32_t rows_before(ByteSource& source, const SegmentInfo& segment, Nanos time) {
  if (const auto rows = rows_before_by_ends(segment, time)) return *rows;
  Counters unseen;
  SegmentCache nothing(source, 0, unseen);
  return LayerReader(nothing, nothing.index(segment), 0).entries_before(time);
}

}  // namespace corrow
