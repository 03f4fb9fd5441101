#include "snapshots/bulk_read.h"

#include <algorithm>

#include "index/footer.h"
#include "index/segment_rows.h"

namespace corrow::dataset {
namespace {

// Serves what it has been told to fetch from memory, and anything else from the reader.
class Prefetched : public ByteSource {
 public:
  explicit Prefetched(ObjectReader& reader) : reader_(reader) {}

  void fetch(std::span<const Address> addresses) {
    std::vector<std::span<char>> rooms;
    for (const Address& address : addresses) rooms.emplace_back(held_[address] = Bytes(address.length, '\0'));
    try {
      reader_.read_many(addresses, rooms, {});
    } catch (const Error& error) {
      if (error.fault() != Fault::kInput) throw;
      fail(Fault::kRetry, "a segment was replaced while it was read");
    }
  }

  void read(const Address& address, std::span<char> out) override {
    const auto found = held_.find(address);
    if (found == held_.end()) return reader_.read(address, out);
    std::ranges::copy(found->second, out.begin());
  }

 private:
  ObjectReader& reader_;
  std::map<Address, Bytes> held_;
};

}  // namespace

Table read_rows_in_bulk(ObjectReader& reader, const SegmentInfo& segment, uint32_t first, uint32_t count) {
  Prefetched source(reader);
  return read_rows(source, segment, first, count,
                   [&](std::span<const Address> pieces) { source.fetch(pieces); });
}

uint32_t rows_to_read(ObjectReader& reader, const SegmentInfo& segment) {
  constexpr size_t kMostBytes = 64 << 20;
  size_t row_bytes = 0;
  for (const Field& field : read_footer(reader, segment).schema) row_bytes += width(field.type);
  return static_cast<uint32_t>(kMostBytes / row_bytes);
}

}  // namespace corrow::dataset
