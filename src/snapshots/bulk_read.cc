#include "snapshots/bulk_read.h"

#include <algorithm>

#include "index/segment_reader.h"
#include "index/segment_rows.h"

namespace corrow::dataset {
namespace {

// Serves what it has been told to fetch from memory, and anything else from the reader.
class Prefetched : public ByteSource {
 public:
  explicit Prefetched(ObjectReader& reader) : reader_(reader) {}

  void fetch(std::span<const Address> addresses) {
    if (addresses.empty()) return;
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

std::vector<Address> pieces_of(const Footer& footer, uint32_t first, uint32_t count) {
  std::vector<Address> pieces;
  for (const Band& band : footer.bands) {
    for (size_t block = 0; block < band.blocks.size(); ++block) {
      if (band.blocks[block].last_row < first || band.blocks[block].first_row >= first + count) continue;
      for (size_t column = 0; column <= footer.row_column(); ++column) {
        const PieceId piece{footer, band, block, column};
        if (!piece.in_tail()) pieces.push_back(piece.address());
      }
    }
  }
  std::ranges::sort(pieces);
  pieces.erase(std::ranges::unique(pieces).begin(), pieces.end());
  return pieces;
}

}  // namespace

Table read_rows_in_bulk(ObjectReader& reader, const SegmentInfo& segment, uint32_t first, uint32_t count) {
  Prefetched source(reader);
  source.fetch({&segment.footer, 1});
  const Footer footer = read_footer(source, segment);
  source.fetch(pieces_of(footer, first, count));
  return read_rows(source, segment, first, count);
}

}  // namespace corrow::dataset
