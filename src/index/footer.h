#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/table.h"
#include "index/buffer.h"
#include "index/timeline.h"
#include "index/times.h"

namespace corrow {

// Every schema starts with these columns.
constexpr size_t kTimeColumn = 0;
constexpr size_t kRunColumn = 1;
constexpr size_t kEventColumn = 2;
constexpr size_t kFirstSelectionColumn = 3;

constexpr uint32_t kBlockRows = 8192;

// A layer is a subset of a segment's rows, with every column. The two bands hold each row exactly once. The
// others are skims: copies that only save time. The numbers are stored. See docs/formats/segment.md.
enum class LayerKind : uint8_t {
  kLowBand = 0,
  kHighBand = 1,
  kNeighbours = 2,
  kHighNeighbours = 3,
  kFlagged = 4,
  kCloseNeighbours = 5,
  kCore = 6,
};
constexpr size_t kLayerKinds = 7;
constexpr std::array kBands = {LayerKind::kLowBand, LayerKind::kHighBand};
constexpr bool is_band(LayerKind kind) { return kind <= LayerKind::kHighBand; }
constexpr bool is_neighbour_skim(LayerKind kind) {
  return kind == LayerKind::kNeighbours || kind == LayerKind::kHighNeighbours ||
         kind == LayerKind::kCloseNeighbours;
}

// The core skim holds each event above `floor` that is also above `ceiling`, or has `r` at most `radius`.
struct CoreLimits {
  double floor = 0;
  double ceiling = 0;
  double radius = 0;
};

// What holds for one column over a set of rows.
struct ColumnSummary {
  // The least and greatest value, NaN aside: the bits of a double, an int64 or a uint64, by the column's
  // type.
  uint64_t low = 0;
  uint64_t high = 0;
  uint64_t bits = 0;  // Of integers, the union of their bits. Of floats, 1 if any is NaN.
};

struct BlockBounds {
  Nanos first_time = 0;
  Nanos last_time = 0;
  uint64_t min_event = 0;
  uint64_t max_event = 0;
  uint32_t first_row = 0;  // Rows are numbered within the segment.
  uint32_t last_row = 0;
};

// Where one column of one block lies in the segment's object.
struct PiecePlace {
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;
};

struct Layer {
  LayerKind kind = LayerKind::kLowBand;
  uint32_t rows = 0;
  // By column. For a band, of its rows; for kFlagged, of the rows that it leaves out; otherwise empty.
  std::vector<ColumnSummary> summary;
  std::vector<BlockBounds> blocks;
  std::vector<PiecePlace> pieces;  // By column, then block. The row numbers follow the schema's columns.

  // Not stored: see read_resident().
  std::vector<const void*> resident;  // Empty, or by block and then column, with nulls for what is not.
  Interval covers = kAllTime;         // It lacks its rows outside these times.

  bool covers_all(Interval times) const { return covers.start <= times.start && times.end <= covers.end; }
  uint32_t block_rows(size_t block) const { return std::min<size_t>(kBlockRows, rows - block * kBlockRows); }
  const PiecePlace& piece(size_t block, size_t column) const {
    return pieces[column * blocks.size() + block];
  }
};

// A segment's table of contents.
struct Footer {
  Schema schema;
  // By kind. A band without rows is absent. A skim that is absent promises nothing.
  std::array<std::optional<Layer>, kLayerKinds> layers;
  CoreLimits core;                       // If it has that skim.
  std::shared_ptr<const Buffer> memory;  // Holds its layers' resident pieces.
  Address address;                       // Where it was read.
  Bytes tail;  // The pieces from `address.offset` on: the last layers, if small, come in the same read.

  const Layer* layer(LayerKind kind) const {
    const auto& found = layers[std::to_underlying(kind)];
    return found ? &*found : nullptr;
  }
  size_t row_column() const { return schema.size(); }
  // After the stored columns come a block's guides: its PairList and its TimeTable.
  size_t pairs_column() const { return schema.size() + 1; }
  size_t time_table_column() const { return schema.size() + 2; }
  size_t block_columns() const { return schema.size() + 3; }
  Type type(size_t column) const { return column == row_column() ? Type::kUInt32 : schema[column].type; }
  size_t bytes() const;
};

// Completes `object`, which holds the layers' pieces in order, and returns the range that parse_footer needs.
Address append_footer(const Footer& footer, Bytes& object);

// `bytes` are those at `segment.footer`. Throws kInternal if they are malformed.
Footer parse_footer(std::string_view bytes, const SegmentInfo& segment);

}  // namespace corrow
