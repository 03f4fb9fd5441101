#include "index/segment_cache.h"

namespace corrow {

SegmentCache::SegmentCache(ByteSource& source, size_t capacity, Counters& counters, IsHere is_here)
    : is_stored_here(std::move(is_here)),
      unskimmed_rows(counters["sketch_rows_searched"]),
      skim_rows(counters["skim_rows_searched"]),
      exact_rows(counters["exact_rows_searched"]),
      source_(source),
      bytes_read_(counters["index_bytes_searched"]),
      memory_(capacity, counters["index_cache_bytes"]) {}

std::shared_ptr<const SegmentIndex> SegmentCache::index(const SegmentInfo& segment) {
  return memory_.get({segment.footer, kFooter}, [&] {
    SegmentIndex index(read_footer(source_, segment));
    bytes_read_ += segment.footer.length;
    return index;
  });
}

Buffer SegmentCache::read(const Footer& footer, const PiecePlace& piece, ByteSource* session) {
  Buffer bytes = footer.read(session ? *session : source_, piece);
  if (!footer.in_tail(piece)) bytes_read_ += piece.length;
  return bytes;
}

std::shared_ptr<const Buffer> SegmentCache::piece(const Footer& footer, const PiecePlace& piece,
                                                  ByteSource* session) {
  return memory_.get({footer.address_of(piece), kPiece}, [&] { return read(footer, piece, session); });
}

void SegmentCache::read_together(std::span<const Address> ranges, std::span<char> out, ByteSource* session) {
  (session ? *session : source_).read_together(ranges, out);
  bytes_read_ += std::ssize(out);
}

uint32_t SegmentCache::rows_before(const SegmentInfo& segment, Nanos time,
                                   const std::function<uint32_t()>& count) {
  struct Count {
    uint32_t rows;
    size_t bytes() const { return sizeof rows; }
  };
  return memory_
      .get({segment.footer, kRowsBefore, static_cast<uint64_t>(time)}, [&] { return Count{count()}; })
      ->rows;
}

}  // namespace corrow
