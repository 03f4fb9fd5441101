#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace corrow {

// CRC-32 as in gzip, so that any client can verify it with zlib.
uint32_t checksum(std::string_view bytes, uint32_t so_far = 0);

// A range of stored bytes with its checksum: a raw record, or a piece of an index segment.
// It stays valid through repair and rebalancing. Clients see these 32 bytes, little-endian.
struct Address {
  uint64_t volume = 0;    // 0: no bytes, as for an event without a raw record.
  uint32_t object = 0;    // The object's number in its volume.
  uint32_t fragment = 0;  // Which data fragment of the object; always 0 where the object is stored as copies.
  uint32_t offset = 0;    // In that fragment.
  uint32_t length = 0;
  uint32_t checksum = 0;
  uint32_t seal = 0;  // Set by the gateway on the way out, to catch altered addresses; 0 inside the cluster.

  auto operator<=>(const Address&) const = default;
};
static_assert(sizeof(Address) == 32);

// Where stored bytes come from. Safe to call from many threads.
class ByteSource {
 public:
  virtual ~ByteSource() = default;
  // Fills `out`, of `address.length` bytes, with bytes that match `address.checksum`, or throws kRetry.
  virtual void read(const Address& address, std::span<char> out) = 0;
  // The same for ascending ranges that lie near each other in one fragment. `out` stands for all from the
  // first to the last, and what it gets between them means nothing.
  virtual void read_together(std::span<const Address> ranges, std::span<char> out) {
    for (const Address& range : ranges)
      read(range, out.subspan(range.offset - ranges[0].offset, range.length));
  }
  // The same bytes, for one thread that will make many reads of an object in a short time. Null if that would
  // be no quicker.
  virtual std::unique_ptr<ByteSource> session() { return nullptr; }
};

}  // namespace corrow
