#include "index/segment_cache.h"

#include <array>
#include <deque>
#include <mutex>
#include <unordered_map>

namespace corrow {
namespace {

enum Tier : uint8_t { kBand, kSkim };

struct AddressHash {
  size_t operator()(const Address& address) const {
    uint64_t mixed =
        (address.volume << 20) ^ address.object ^ (uint64_t{address.offset} << 32) ^ address.checksum;
    return (mixed * 0x9e3779b97f4a7c15) >> 16;
  }
};

// Two queues, from which a piece used since it last came round gets a second chance. Bands give way to skims
// until they are down to a quarter of the room.
class Shard {
 public:
  std::shared_ptr<const void> find(const Address& address) {
    std::lock_guard lock(mutex_);
    auto found = entries_.find(address);
    if (found == entries_.end()) return nullptr;
    found->second.used = true;
    return found->second.value;
  }

  // Returns the change in bytes held.
  int64_t keep(const Address& address, std::shared_ptr<const void> value, size_t bytes, Tier tier,
               size_t capacity) {
    std::lock_guard lock(mutex_);
    bytes += kEntryOverhead;
    // A repeated scan of more than fits would evict each piece just before its next use. Once the shard is
    // full it admits few, so most of what it holds stays.
    if (tier == kBand && held() + bytes > capacity && ++offered_ % kAdmitOneIn != 0) return 0;
    const auto [entry, fresh] = entries_.try_emplace(address);
    if (!fresh) return 0;
    entry->second.value = std::move(value);
    entry->second.bytes = bytes;
    int64_t before = held();
    queues_[tier].push_back(address);
    bytes_[tier] += bytes;
    while (held() > capacity) age(bytes_[kBand] > capacity / 4 ? kBand : kSkim);
    return static_cast<int64_t>(held()) - before;
  }

  size_t skim_bytes() {
    std::lock_guard lock(mutex_);
    return bytes_[kSkim];
  }

 private:
  static constexpr size_t kEntryOverhead = 256;
  static constexpr size_t kAdmitOneIn = 16;

  struct Entry {
    std::shared_ptr<const void> value;
    size_t bytes = 0;
    bool used = true;
  };

  size_t held() const { return bytes_[kBand] + bytes_[kSkim]; }

  void age(Tier tier) {
    auto oldest = entries_.find(queues_[tier].front());
    queues_[tier].pop_front();
    if (std::exchange(oldest->second.used, false)) return queues_[tier].push_back(oldest->first);
    bytes_[tier] -= oldest->second.bytes;
    entries_.erase(oldest);
  }

  std::mutex mutex_;
  std::unordered_map<Address, Entry, AddressHash> entries_;
  std::array<std::deque<Address>, 2> queues_;
  std::array<size_t, 2> bytes_{};
  size_t offered_ = 0;
};

bool worth_keeping(const PieceId& piece) {
  const Layer& layer = piece.layer;
  if (!is_band(layer.kind) || piece.block == 0 || piece.block + 1 == layer.blocks.size()) return true;
  return layer.kind == LayerKind::kHighBand && piece.footer.type(piece.column) != Type::kAddress;
}

}  // namespace

struct SegmentCache::State {
  ByteSource& source;
  size_t capacity;
  Counter& bytes_held;
  Counter& bytes_read;
  Counter& band_rows;
  Counter& skim_rows;
  std::array<Shard, 32> shards;

  Shard& shard(const Address& address) { return shards[(AddressHash()(address) >> 40) % shards.size()]; }

  void keep(const Address& address, std::shared_ptr<const void> value, size_t bytes, Tier tier) {
    bytes_held += shard(address).keep(address, std::move(value), bytes, tier, capacity / shards.size());
  }
};

SegmentCache::SegmentCache(ByteSource& source, size_t capacity, Counters& counters)
    : state_(std::make_unique<State>(source, capacity, counters["index_cache_bytes"],
                                     counters["index_bytes_searched"], counters["band_rows_searched"],
                                     counters["skim_rows_searched"])) {}

SegmentCache::~SegmentCache() = default;

std::shared_ptr<const Footer> SegmentCache::footer(const SegmentInfo& segment) {
  if (auto found = state_->shard(segment.footer).find(segment.footer))
    return std::static_pointer_cast<const Footer>(std::move(found));
  auto footer = std::make_shared<const Footer>(read_footer(state_->source, segment));
  state_->bytes_read += segment.footer.length;
  state_->keep(segment.footer, footer, footer->bytes(), kSkim);
  return footer;
}

std::shared_ptr<const Buffer> SegmentCache::piece(const PieceId& piece) {
  const Layer& layer = piece.layer;
  Address address = piece.address();
  bool kept = worth_keeping(piece);
  if (auto found = kept ? state_->shard(address).find(address) : nullptr)
    return std::static_pointer_cast<const Buffer>(std::move(found));
  auto values = std::make_shared<const Buffer>(read_piece(state_->source, piece));
  if (!piece.in_tail()) state_->bytes_read += address.length;
  if (kept) state_->keep(address, values, values->size(), is_band(layer.kind) ? kBand : kSkim);
  return values;
}

bool SegmentCache::warm(const SegmentInfo& segment) {
  // Skims have three quarters of each shard to themselves. The rest of the margin is for unevenness.
  size_t held = 0;
  for (Shard& shard : state_->shards) held += shard.skim_bytes();
  if (held >= state_->capacity / 8 * 5) return false;
  std::shared_ptr<const Footer> contents = footer(segment);
  for (LayerKind kind : {LayerKind::kCloseNeighbours, LayerKind::kHighNeighbours, LayerKind::kFlagged}) {
    const Layer* skim = contents->layer(kind);
    for (size_t column = 0; skim && column <= contents->row_column(); ++column) {
      bool only_for_results =
          column == kRunColumn || column == kEventColumn || contents->type(column) == Type::kAddress;
      if (kind == LayerKind::kFlagged && only_for_results) continue;
      for (size_t block = 0; block < skim->blocks.size(); ++block) piece({*contents, *skim, block, column});
    }
  }
  return true;
}

void SegmentCache::count_rows(const Layer& layer, size_t rows) {
  (is_band(layer.kind) ? state_->band_rows : state_->skim_rows) += rows;
}

}  // namespace corrow
