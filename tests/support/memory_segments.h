#pragma once

#include <functional>
#include <vector>

#include "base/release.h"
#include "support/banded_segment.h"

namespace corrow {

// Earlier levels, for the formats of their segments.
inline constexpr Level kLevel5 = 5, kLevel6 = 6;

// Segments held in memory. Reads are safe from many threads, once all are added.
class MemorySegments : public ByteSource {
 public:
  static EncodedSegment encode(const Table& rows, Level level) {
    if (level < kLevel5) return banded::encode_segment(rows);
    return level < kLevel7 ? without_skims(encode_segment(rows)) : encode_segment(rows);
  }

  SegmentInfo add(const Table& rows, Level level = kLevel7) {
    EncodedSegment segment = encode(rows, level);
    segment.info.footer.volume = 1;
    segment.info.footer.object = objects.size();
    objects.push_back(std::move(segment.bytes));
    return segment.info;
  }

  void read(const Address& address, std::span<char> out) override {
    if (before_read) before_read(address);
    const Bytes& object = objects.at(address.object);
    if (uint64_t{address.offset} + address.length > object.size()) fail(Fault::kRetry, "no such range");
    object.copy(out.data(), address.length, address.offset);
    if (verify && checksum({out.data(), out.size()}) != address.checksum)
      fail(Fault::kRetry, "damaged range");
  }

  std::vector<Bytes> objects;
  bool verify = true;
  std::function<void(const Address&)> before_read;  // It may throw.

 private:
  // The presences and the skims are the last pieces, after the books.
  static EncodedSegment without_skims(EncodedSegment segment) {
    MemorySegments store;
    store.objects = {segment.bytes};
    Footer footer = read_footer(store, segment.info);
    segment.info.lacks_skims = footer.skims.length > 0;
    segment.info.event_hz = 0;
    footer.presences = footer.skims = {};
    uint32_t end = 0;
    for (const SketchPlace& place : footer.sketch) end = std::max(end, place.book.offset + place.book.length);
    segment.bytes.resize(end);
    segment.info.footer = append_footer(footer, segment.bytes);
    return segment;
  }
};

}  // namespace corrow
