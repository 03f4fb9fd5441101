#pragma once

#include <span>
#include <string_view>

#include "base/table.h"

// A tile is one column's values for kTileRows entries, without loss. Any number is found without decoding the
// others. docs/formats/segment.md describes what is stored.
namespace corrow {

inline constexpr uint32_t kTileRows = 1024;

// What it takes, beside its bytes, to read a tile.
struct Tile {
  Type type;
  bool counts_up;  // Unless they are plain, the values are stored less their entry's number.
  uint64_t usual;  // What a tile of no bytes stores for each entry.
  uint32_t first;
  uint32_t count;

  // A tile of this length is its plain values. Any other is shorter, and a multiple of eight.
  size_t plain_bytes() const { return count * width(type); }
};

// Returns the tile's end. It may write kTileSlack more than the plain bytes. Every processor writes the same.
inline constexpr size_t kTileSlack = 256;
char* encode_tile(const Tile& tile, const char* values, char* out);

// These throw kInternal if it is malformed. `stored` starts at a multiple of eight.
void decode_tile(const Tile& tile, std::string_view stored, char* out);
void pick_from_tile(const Tile& tile, std::string_view stored, std::span<const uint32_t> entries, char* out);
// In a tile of times: for each of `times`, which never fall, the first entry that is not before it, or else
// the tile's end.
void locate_in_tile(const Tile& tile, std::string_view stored, std::span<const Nanos> times, uint32_t* out);

// Copies the plain values at these indices, of which `values` has that of `first` first.
void pick_values(size_t width, const char* values, uint32_t first, std::span<const uint32_t> indices,
                 char* out);

}  // namespace corrow
