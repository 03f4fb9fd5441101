#pragma once

#include <functional>
#include <vector>

#include "base/release.h"
#include "index/footer.h"
#include "index/segment_writer.h"

namespace corrow {

// Segments held in memory. Reads are safe from many threads, once all are added.
class MemorySegments : public ByteSource {
 public:
  SegmentInfo add(const Table& rows, Level level = kLevel8) {
    return add(level < kLevel8 ? encode_old_segment(rows) : encode_segment(rows));
  }

  SegmentInfo add(EncodedSegment segment) {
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
};

}  // namespace corrow
