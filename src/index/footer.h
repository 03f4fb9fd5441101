#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/table.h"
#include "index/buffer.h"
#include "index/timeline.h"
#include "index/times.h"
#include "index/wire.h"

// docs/formats/segment.md describes what is stored.
namespace corrow {

// Every schema starts with these columns.
constexpr size_t kTimeColumn = 0;
constexpr size_t kRunColumn = 1;
constexpr size_t kEventColumn = 2;
constexpr size_t kFirstSelectionColumn = 3;

constexpr uint32_t kUnitRows = 64;
constexpr uint32_t kBlockRows = 8192;
constexpr size_t kBlockUnits = kBlockRows / kUnitRows;

// How many parts of `size` it takes to hold `count`.
constexpr size_t parts_for(size_t count, size_t size) { return (count + size - 1) / size; }

// A range of the segment's object.
struct PiecePlace {
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;
};

// No event of the block lies outside these.
struct BlockBounds {
  Nanos first_time = 0;
  Nanos last_time = 0;
  uint64_t min_event = 0;
  uint64_t max_event = 0;
};

// One column of the sketch. Both have no length if the column has none, and a byte of `time` has no book.
struct SketchPlace {
  PiecePlace book;
  PiecePlace codes;
};

// Of a segment of stored formats 1 to 3: some of its rows, in order. The bands hold each row exactly once.
struct Band {
  struct Block {
    BlockBounds bounds;
    uint32_t first_row = 0;
    uint32_t last_row = 0;
  };
  uint32_t rows = 0;
  std::vector<Block> blocks;
  std::vector<PiecePlace> pieces;  // By column, then block. The row numbers follow the schema's columns.
};

// Those of x, y and z, if the schema has them all as floats.
std::optional<std::array<size_t, 3>> position_columns(const Schema& schema);

// A segment's table of contents.
struct Footer {
  Schema schema;
  uint32_t rows = 0;
  std::vector<BlockBounds> blocks;

  std::vector<PiecePlace> block_places;
  PiecePlace unit_table;
  PiecePlace ticks;
  std::vector<SketchPlace>
      sketch;                // For the schema's columns, `r`, `rho` and the two lowest bytes of `time`.
  uint64_t longest_gap = 0;  // No two neighbouring rows lie further apart in time.
  // These two have no length in a short segment, or in one from before 0.7.0.
  PiecePlace presences;  // See presence.h.
  PiecePlace skims;      // Their table.

  std::vector<Band> bands;  // In place of the first four, in an older segment.

  Address address;  // Where it was read.
  Bytes tail;       // The pieces from `address.offset` on: those of a small segment come in the same read.

  bool is_banded() const { return !bands.empty(); }
  size_t r_column() const { return schema.size(); }
  size_t rho_column() const { return schema.size() + 1; }
  size_t time_byte_column(size_t byte) const { return schema.size() + 2 + byte; }
  size_t sketch_columns() const { return schema.size() + 4; }
  // Of those before the bytes of `time`.
  bool has_codes(size_t column) const;
  size_t bytes() const { return sizeof(Footer) + schema.size() * sizeof(Field) + address.length; }

  bool in_tail(const PiecePlace& piece) const { return piece.offset >= address.offset; }
  Address address_of(const PiecePlace& piece) const;
  Buffer read(ByteSource& source, const PiecePlace& piece) const;
};

inline PiecePlace append_piece(std::string_view piece, Bytes& object) {
  object += piece;
  return {static_cast<uint32_t>(object.size() - piece.size()), static_cast<uint32_t>(piece.size()),
          checksum(piece)};
}

// Completes `object`, which holds the pieces, and returns the range that read_footer needs.
Address append_footer(const Footer& footer, Bytes& object);

// Throws kInternal if it is malformed.
Footer read_footer(ByteSource& source, const SegmentInfo& segment);

}  // namespace corrow
