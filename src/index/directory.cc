#include "index/directory.h"

namespace corrow {

TileDirectory::TileDirectory(const Schema& schema, size_t column, uint32_t entries)
    : type_(column == schema.size() ? Type::kUInt32 : schema[column].type),
      counts_up_(column == kEventColumn),
      entries_(entries),
      tiles_(parts_for(entries, kTileRows)),
      chunk_checksums_(parts_for(entries, kChunkRows)),
      first_times_(column == kTimeColumn ? tiles() : 0) {}

TileDirectory::TileDirectory(const Footer& footer, size_t layer, size_t column, std::string_view piece)
    : TileDirectory(footer.schema, column, footer.layers[layer].entries) {
  require_well_formed(stored_bytes() <= piece.size(), "a column has a directory");
  const size_t before = piece.size() - stored_bytes();
  WireReader in(piece.substr(before));
  usual_ = in.get<uint64_t>();
  in.fill(tiles_), in.fill(chunk_checksums_), in.fill(first_times_);
  uint32_t length = 0;
  for (const Entry& entry : tiles_) {
    require_well_formed(length % 8 == 0 && length <= entry.end, "tiles are in order");
    length = entry.end;
  }
  const size_t end = footer.layers[layer].columns[column].offset + before;
  require_well_formed(length <= end && before == (is_one_piece(entries_) ? length : 0),
                      "a directory follows its tiles");
  offset_ = end - length;
}

void TileDirectory::begin_with(const char* value) {
  if (type_ != Type::kAddress) std::memcpy(&usual_, value, width(type_));
}

Bytes TileDirectory::encode_chunk(size_t chunk, const char* values) {
  const size_t first = chunk * kChunkTiles, end = end_of(chunk);
  Bytes stored;
  stored.resize_and_overwrite(
      (end - first) * tile(first).plain_bytes() + kTileSlack, [&](char* start, size_t) {
        char* out = start;
        for (size_t number = first; number < end; values += tile(number++).plain_bytes()) {
          const char* const own = std::exchange(out, encode_tile(tile(number), values, out));
          tiles_[number] = {static_cast<uint32_t>(out - own), checksum({own, out})};
          if (!first_times_.empty()) std::memcpy(&first_times_[number], values, sizeof(Nanos));
        }
        return out - start;
      });
  chunk_checksums_[chunk] = checksum(stored);
  return stored;
}

size_t TileDirectory::stored_bytes() const {
  return sizeof usual_ + std::span(tiles_).size_bytes() + std::span(chunk_checksums_).size_bytes() +
         std::span(first_times_).size_bytes();
}

PiecePlace TileDirectory::finish(Bytes& object, uint32_t offset) {
  uint32_t length = 0;
  for (Entry& entry : tiles_) entry.end = length += entry.end;  // Until now it was the tile's length.
  Bytes stored;
  put(stored, usual_), put_all(stored, tiles_), put_all(stored, chunk_checksums_),
      put_all(stored, first_times_);
  stored.copy(&object[offset], stored.size());
  const uint32_t start = is_one_piece(entries_) ? offset - length : offset;
  const std::string_view piece(&object[start], offset - start + stored.size());
  return {start, static_cast<uint32_t>(piece.size()), checksum(piece)};
}

PiecePlace TileDirectory::place_of_chunk(size_t chunk) const {
  const uint32_t first = start(chunk * kChunkTiles);
  return {first, start(end_of(chunk)) - first, chunk_checksums_[chunk]};
}

bool TileDirectory::are_plain(size_t first, size_t end) const {
  for (size_t number = first; number < end; ++number)
    if (place(number).length != tile(number).plain_bytes()) return false;
  return type_ != Type::kBool;  // Those are checked as they are decoded.
}

Buffer TileDirectory::decode(size_t first, size_t end, const char* stored) const {
  Buffer values((end - 1 - first) * tile(first).plain_bytes() + tile(end - 1).plain_bytes());
  char* out = values.as<char>().data();
  for (size_t number = first; number < end; out += tile(number++).plain_bytes())
    decode_tile(tile(number), {stored + (start(number) - start(first)), place(number).length}, out);
  return values;
}

Buffer TileDirectory::decode_chunk(size_t chunk, Buffer stored) const {
  const size_t first = chunk * kChunkTiles;
  return are_plain(first, end_of(chunk)) ? std::move(stored) : decode(first, end_of(chunk), stored.data());
}

}  // namespace corrow
