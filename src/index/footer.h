#pragma once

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

// Some of a segment's rows, in order, with every column. The bands hold each row exactly once, and a search
// reads only those whose summary lets its cut pass. See docs/formats/segment.md.
struct Band {
  uint32_t rows = 0;
  std::vector<ColumnSummary> summary;  // By column.
  std::vector<BlockBounds> blocks;
  std::vector<PiecePlace> pieces;  // By column, then block. The row numbers follow the schema's columns.

  uint32_t block_rows(size_t block) const { return std::min<size_t>(kBlockRows, rows - block * kBlockRows); }
  const PiecePlace& piece(size_t block, size_t column) const {
    return pieces[column * blocks.size() + block];
  }
};

// A segment's table of contents.
struct Footer {
  Schema schema;
  uint32_t rows = 0;
  std::vector<Band> bands;  // None is empty.
  Address address;          // Where it was read.
  Bytes tail;  // The pieces from `address.offset` on: the last bands, if small, come in the same read.

  size_t row_column() const { return schema.size(); }
  Type type(size_t column) const { return column == row_column() ? Type::kUInt32 : schema[column].type; }
  size_t bytes() const { return sizeof(Footer) + schema.size() * sizeof(Field) + address.length; }
};

// Completes `object`, which holds the bands' pieces in order, and returns the range that parse_footer needs.
Address append_footer(const Footer& footer, Bytes& object);

// `bytes` are those at `segment.footer`. Throws kInternal if they are malformed.
Footer parse_footer(std::string_view bytes, const SegmentInfo& segment);

}  // namespace corrow
