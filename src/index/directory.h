#pragma once

#include "index/footer.h"
#include "index/tiles.h"

// One column of one layer is its tiles, end to end, and then their directory.
namespace corrow {

// A chunk of tiles has a checksum of its own. It is what the cache keeps, and what another node is asked for.
inline constexpr uint32_t kChunkTiles = 64;
inline constexpr uint32_t kChunkRows = kChunkTiles * kTileRows;

// The footer's place for such a column takes in its tiles too, so that it is one read.
constexpr bool is_one_piece(uint32_t entries) { return entries <= kBlockRows; }

class TileDirectory {
 public:
  // Of a column with nothing encoded yet. The row numbers follow the schema's columns.
  TileDirectory(const Schema& schema, size_t column, uint32_t entries);
  // From the piece at the place that the footer gives. Throws kInternal if it is malformed.
  TileDirectory(const Footer& footer, size_t layer, size_t column, std::string_view piece);

  // For the writer. It gives the first value before all else. Chunks may be encoded at the same time.
  void begin_with(const char* value);
  Bytes encode_chunk(size_t chunk, const char* values);
  size_t stored_bytes() const;
  // Fills the room that follows the chunks, and returns the place for the footer.
  PiecePlace finish(Bytes& object, uint32_t offset);

  size_t tiles() const { return tiles_.size(); }
  Tile tile(size_t number) const {
    const uint32_t first = number * kTileRows;
    return {type_, counts_up_, usual_, first, std::min(kTileRows, entries_ - first)};
  }
  PiecePlace place(size_t tile) const {
    return {start(tile), start(tile + 1) - start(tile), tiles_[tile].checksum};
  }
  // It has no checksum.
  PiecePlace place_of_tiles(size_t first, size_t end) const {
    return {start(first), start(end) - start(first)};
  }
  PiecePlace place_of_chunk(size_t chunk) const;
  // Only `time` has them.
  std::span<const Nanos> first_times() const { return first_times_; }

  // Of some tiles. Those that are plain are the values as they are.
  bool are_plain(size_t first, size_t end) const;
  Buffer decode(size_t first, size_t end, const char* stored) const;
  // The same for a chunk. It may be given all of the footer's piece, if the column has no other.
  Buffer decode_chunk(size_t chunk, Buffer stored) const;

  size_t bytes() const { return sizeof(TileDirectory) + stored_bytes(); }

 private:
  struct Entry {
    uint32_t end;  // From the first tile's start.
    uint32_t checksum;
  };
  uint32_t start(size_t tile) const { return offset_ + (tile > 0 ? tiles_[tile - 1].end : 0); }
  size_t end_of(size_t chunk) const { return std::min((chunk + 1) * kChunkTiles, tiles()); }

  Type type_;
  bool counts_up_;
  uint32_t entries_;
  uint32_t offset_ = 0;
  uint64_t usual_ = 0;
  std::vector<Entry> tiles_;
  std::vector<uint32_t> chunk_checksums_;
  std::vector<Nanos> first_times_;
};

}  // namespace corrow
