#pragma once

#include <deque>
#include <functional>

#include "index/footer.h"

// The segments of stored formats 1 to 6. Up to format 3 they have bands of rows, column after column. From
// then on they have units, each with every column of 64 rows. Their sketches and skims are not read.
namespace corrow {

// Fills in the footer's blocks, presences and `old`.
void parse_old_contents(WireReader& in, uint32_t version, const SegmentInfo& segment, Footer& footer);

// Those that hold any row from `first` to before `end`.
std::vector<PiecePlace> old_pieces(const Footer& footer, uint32_t first, uint32_t end);

// For one thread. It keeps what it has lately read, and a reference to the footer.
class OldReader {
 public:
  using Read = std::function<Buffer(const PiecePlace&)>;
  OldReader(const Footer& footer, Read read) : footer_(footer), read_(std::move(read)) {}

  // Fills `out` with the column's values in the block. Throws kInternal if the segment is malformed.
  void decode(size_t column, size_t block, char* out);

 private:
  struct Held {
    PiecePlace place;
    Buffer bytes;
  };
  // Valid until the next call.
  const Buffer& held(const PiecePlace& place);
  void decode_bands(size_t column, size_t block, char* out);
  void decode_units(size_t column, size_t block, char* out);

  const Footer& footer_;
  Read read_;
  std::deque<Held> held_;  // The latest last.
  size_t held_bytes_ = 0;
};

// Appends a segment of stored format 3, the plainest that release 0.8.0 reads, and returns its footer's
// range.
Address append_banded(const Table& rows, std::span<const BlockBounds> blocks, Bytes& object);

}  // namespace corrow
