#pragma once

#include "index/layer.h"
#include "index/memory_cache.h"

namespace corrow {

// What one node keeps in memory of segments, up to `capacity` bytes. Safe to use from many threads.
class SegmentCache {
 public:
  // Of the keys in memory().
  enum Kind : uint8_t {
    kFooter,
    kPiece,
    kRowsBefore,
    kColumnPart,
    kPresences,
    kFriendValues,
  };

  using IsHere = std::function<bool(const SegmentInfo&)>;  // And so small reads of it are quick.

  SegmentCache(
      ByteSource& source, size_t capacity, Counters& counters,
      IsHere is_here = [](const SegmentInfo&) { return true; });

  std::shared_ptr<const SegmentIndex> index(const SegmentInfo& segment);
  // For the reads below: see ByteSource::session().
  std::unique_ptr<ByteSource> session() { return source_.session(); }
  // The first keeps nothing.
  Buffer read(const Footer& footer, const PiecePlace& piece, ByteSource* session = nullptr);
  std::shared_ptr<const Buffer> piece(const Footer& footer, const PiecePlace& piece,
                                      ByteSource* session = nullptr);
  // See ByteSource::read_together(). It keeps nothing.
  void read_together(std::span<const Address> ranges, std::span<char> out, ByteSource* session);

  // The number of the segment's rows before `time`, from `count` unless it is remembered. A good-run list
  // asks for the same times in search after search.
  uint32_t rows_before(const SegmentInfo& segment, Nanos time, const std::function<uint32_t()>& count);

  MemoryCache& memory() { return memory_; }

  const IsHere is_stored_here;

  // For searches to add to.
  Counter& unskimmed_rows;  // Those of `exact_rows` for which no skim served, though skims were on.
  Counter& skim_rows;       // That they tested in skims.
  Counter& exact_rows;      // The same, among all of a segment's rows.

 private:
  ByteSource& source_;
  Counter& bytes_read_;
  MemoryCache memory_;
};

}  // namespace corrow
