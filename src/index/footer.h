#pragma once

#include <memory>
#include <vector>

#include "base/table.h"
#include "index/buffer.h"
#include "index/skim_rules.h"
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

constexpr uint32_t kBlockRows = 8192;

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

struct OldLayout;

// A segment's table of contents.
struct Footer {
  // See layer.h.
  struct Layer {
    struct Block {
      Nanos first_time = 0;  // In the oldest segments these two are only bounds.
      Nanos last_time = 0;
    };
    uint32_t entries = 0;  // A skim may have none.
    std::vector<Block> blocks;
    // Of each column's directory. In a skim, that of the row numbers follows.
    std::vector<PiecePlace> columns;

    uint32_t entries_in(size_t block) const {
      return std::min<size_t>(kBlockRows, entries - block * kBlockRows);
    }
  };

  Schema schema;
  uint32_t rows = 0;
  std::vector<BlockBounds> blocks;
  std::vector<Layer> layers;
  SkimRules skims;       // The rule of layer 1 comes first.
  PiecePlace presences;  // See presence.h. A short or old segment's has no length.

  std::shared_ptr<const OldLayout> old;  // In place of the layer's columns, before stored format 7.

  Address address;  // Where it was read.
  Bytes tail;       // The pieces from `address.offset` on: those of a small segment come in the same read.

  bool in_tail(const PiecePlace& piece) const { return piece.offset >= address.offset; }
  // Throws kInternal unless the piece lies before the table of contents.
  Address address_of(const PiecePlace& piece) const;
  Buffer read(ByteSource& source, const PiecePlace& piece) const;
};

inline PiecePlace append_piece(std::string_view piece, Bytes& object) {
  object += piece;
  return {static_cast<uint32_t>(object.size() - piece.size()), static_cast<uint32_t>(piece.size()),
          checksum(piece)};
}

// Completes `object`, which holds the pieces, and returns the range that read_footer needs. The `contents`
// follow the schema.
Address append_footer(const Schema& schema, std::string_view contents, uint32_t version, Bytes& object);
Address append_footer(const Footer& footer, Bytes& object);

// Throws kInternal if it is malformed.
Footer read_footer(ByteSource& source, const SegmentInfo& segment);

}  // namespace corrow
