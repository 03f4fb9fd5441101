#include "index/segment_cache.h"

namespace corrow {
namespace {

// A band is small if it has at most one row in so many.
constexpr size_t kSmallBandShare = 5;

bool is_worth_keeping(const PieceId& piece) {
  const auto& [footer, band, block, column] = piece;
  return block == 0 || block + 1 == band.blocks.size() ||
         (band.rows * kSmallBandShare <= footer.rows && footer.type(column) != Type::kAddress);
}

// No piece has this seal.
Address key_of(const SegmentInfo& segment, Nanos time) {
  Address key = segment.footer;
  key.offset = static_cast<uint32_t>(time);
  key.length = static_cast<uint32_t>(time >> 32);
  key.seal = UINT32_MAX;
  return key;
}

class CountedSource : public ByteSource {
 public:
  CountedSource(ByteSource& source, Counter& bytes) : source_(source), bytes_(bytes) {}
  void read(const Address& address, std::span<char> out) override {
    source_.read(address, out);
    bytes_ += address.length;
  }

 private:
  ByteSource& source_;
  Counter& bytes_;
};

}  // namespace

SegmentCache::SegmentCache(ByteSource& source, size_t capacity, Counters& counters)
    : band_rows(counters["band_rows_searched"]),
      listed_rows(counters["skim_rows_searched"]),
      lists_built(counters["shortlists_built"]),
      source_(source),
      capacity_(capacity),
      bytes_read_(counters["index_bytes_searched"]),
      bytes_held_(counters["index_cache_bytes"]),
      derived_(capacity / 8 * 7, counters, [this] {
        for (CacheShard& each : shards_) bytes_held_ += each.shrink_to(shard_capacity());
      }) {}

size_t SegmentCache::shard_capacity() const {
  return (capacity_ - std::min(capacity_, derived_.bytes())) / shards_.size();
}

void SegmentCache::keep(const Address& address, std::shared_ptr<const void> value, size_t bytes,
                        CacheShard::Tier tier) {
  bytes_held_ += shard(address).keep(address, std::move(value), bytes, tier, shard_capacity());
}

std::shared_ptr<const Footer> SegmentCache::footer(const SegmentInfo& segment) {
  if (auto found = find<Footer>(segment.footer)) return found;
  CountedSource source(source_, bytes_read_);
  auto footer = std::make_shared<const Footer>(read_footer(source, segment));
  keep(segment.footer, footer, footer->bytes(), CacheShard::kFinder);
  return footer;
}

std::shared_ptr<const Buffer> SegmentCache::piece(const PieceId& piece, ByteSource* session) {
  const Address address = piece.address();
  const bool keeps = is_worth_keeping(piece);
  if (auto found = keeps ? find<Buffer>(address) : nullptr) return found;
  CountedSource source(session ? *session : source_, bytes_read_);
  auto values = std::make_shared<const Buffer>(read_piece(source, piece));
  if (keeps) keep(address, values, values->size(), CacheShard::kPiece);
  return values;
}

uint32_t SegmentCache::rows_before(const SegmentInfo& segment, Nanos time,
                                   const std::function<uint32_t()>& count) {
  const Address key = key_of(segment, time);
  if (auto found = find<uint32_t>(key)) return *found;
  const uint32_t rows = count();
  keep(key, std::make_shared<const uint32_t>(rows), sizeof rows, CacheShard::kFinder);
  return rows;
}

uint64_t SegmentCache::longest_gap(const SegmentInfo& segment, const std::function<uint64_t()>& measure) {
  const Address key = key_of(segment, INT64_MIN);  // No rows_before() needs to count for this time.
  if (auto found = find<uint64_t>(key)) return *found;
  const uint64_t gap = measure();
  keep(key, std::make_shared<const uint64_t>(gap), sizeof gap, CacheShard::kFinder);
  return gap;
}

}  // namespace corrow
