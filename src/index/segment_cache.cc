#include "index/segment_cache.h"

#include <bit>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"
#include "index/cache_shard.h"

namespace corrow {
namespace {

// Nullopt for a piece that is read each time.
std::optional<CacheShard::Tier> tier_of(const PieceId& piece, SegmentCache::Use use) {
  const auto& [footer, layer, block, column] = piece;
  if (piece.is_guide()) return CacheShard::kSmallSkim;
  if (layer.kind == LayerKind::kNeighbours || layer.kind == LayerKind::kCore)
    return use == SegmentCache::Use::kResult ? CacheShard::kBand : CacheShard::kLargeSkim;
  if (!is_band(layer.kind)) return CacheShard::kSmallSkim;
  bool at_an_end = block == 0 || block + 1 == layer.blocks.size();
  if (at_an_end || (layer.kind == LayerKind::kHighBand && footer.type(column) != Type::kAddress))
    return CacheShard::kBand;
  return std::nullopt;
}

// That of the skims is the footer's own, so they are found in its place.
Address key_of(const SegmentInfo& segment, Resident::Part part) {
  Address key = segment.footer;
  key.seal = std::to_underlying(part);
  return key;
}

// No piece or resident part has this seal.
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

struct SegmentCache::State {
  ByteSource& source;
  Counter& bytes_read;
  size_t capacity;
  Counter& bytes_held;
  Counter& band_rows;
  Counter& skim_rows;
  std::array<CacheShard, 32> shards;

  std::mutex warming;
  std::map<Address, size_t> resident;  // Its bytes. Guarded by `warming`.
  std::atomic<size_t> resident_bytes = 0;

  CacheShard& shard(const Address& address) { return shards[(AddressHash()(address) >> 40) % shards.size()]; }
  size_t shard_capacity() const { return (capacity - resident_bytes) / shards.size(); }

  template <class T>
  std::shared_ptr<const T> find(const Address& address) {
    return std::static_pointer_cast<const T>(shard(address).find(address));
  }

  void keep(const Address& address, std::shared_ptr<const void> value, size_t bytes, CacheShard::Tier tier) {
    bytes_held += shard(address).keep(address, std::move(value), bytes, tier, shard_capacity());
  }

  void pin(const Address& key, Footer footer) {
    size_t bytes = resident[key] = footer.bytes();
    resident_bytes += bytes;
    for (CacheShard& other : shards) bytes_held += other.shrink_to(shard_capacity());
    bytes_held += bytes;
    shard(key).pin(key, std::make_shared<const Footer>(std::move(footer)));
  }

  void unpin(const Address& key) {
    auto entry = resident.extract(key);
    if (!entry) return;
    shard(key).pin(key, nullptr);
    resident_bytes -= entry.mapped();
    bytes_held -= entry.mapped();
  }
};

SegmentCache::SegmentCache(ByteSource& source, size_t capacity, Counters& counters)
    : state_(std::make_unique<State>(source, counters["index_bytes_searched"], capacity,
                                     counters["index_cache_bytes"], counters["band_rows_searched"],
                                     counters["skim_rows_searched"])) {}

SegmentCache::~SegmentCache() = default;

std::shared_ptr<const Footer> SegmentCache::footer(const SegmentInfo& segment) {
  if (auto found = state_->find<Footer>(segment.footer)) return found;
  auto footer = std::make_shared<const Footer>(read_footer(state_->source, segment));
  state_->bytes_read += segment.footer.length;
  state_->keep(segment.footer, footer, footer->bytes(), CacheShard::kSmallSkim);
  return footer;
}

std::shared_ptr<const Footer> SegmentCache::edge(const SegmentInfo& segment, Interval times) {
  if (times.end <= shifted(segment.first_time, Resident::kEdgeReach))
    return state_->find<Footer>(key_of(segment, Resident::Part::kStart));
  if (times.start >= shifted(segment.last_time, -Resident::kEdgeReach))
    return state_->find<Footer>(key_of(segment, Resident::Part::kEnd));
  return nullptr;
}

std::shared_ptr<const Buffer> SegmentCache::piece(const PieceId& piece, Use use, ByteSource* session) {
  Address address = piece.address();
  std::optional<CacheShard::Tier> tier = tier_of(piece, use);
  if (auto found = tier ? state_->find<Buffer>(address) : nullptr) return found;
  CountedSource source(session ? *session : state_->source, state_->bytes_read);
  auto beside = [&](size_t column) { return this->piece(piece.beside(column), use, session); };
  auto values = std::make_shared<const Buffer>(piece.is_guide() ? make_guide(piece, beside)
                                                                : read_piece(source, piece));
  if (tier) state_->keep(address, values, values->size(), *tier);
  return values;
}

std::shared_ptr<const Buffer> SegmentCache::thinned(const PieceId& piece, float floor,
                                                    const std::function<Buffer()>& make) {
  Address key = piece.address();
  key.seal |= std::bit_cast<uint32_t>(floor);
  if (auto found = state_->find<Buffer>(key)) return found;
  auto values = std::make_shared<const Buffer>(make());
  state_->keep(key, values, values->size(), CacheShard::kThinned);
  return values;
}

std::unique_ptr<ByteSource> SegmentCache::session() { return state_->source.session(); }

uint32_t SegmentCache::rows_before(const SegmentInfo& segment, Nanos time,
                                   const std::function<uint32_t()>& count) {
  const Address key = key_of(segment, time);
  if (auto found = state_->find<uint32_t>(key)) return *found;
  const uint32_t rows = count();
  state_->keep(key, std::make_shared<const uint32_t>(rows), sizeof rows, CacheShard::kLargeSkim);
  return rows;
}

void SegmentCache::keep_resident(std::span<const Resident> wanted, const std::stop_token& stop) {
  State& state = *state_;
  std::lock_guard lock(state.warming);
  auto keys =
      wanted | std::views::transform([](const Resident& what) { return key_of(what.segment, what.part); });
  const std::set<Address> still_wanted(std::from_range, keys);
  for (const Address& key : std::vector(std::from_range, std::views::keys(state.resident)))
    if (!still_wanted.contains(key)) state.unpin(key);

  const size_t room = state.capacity / 4 * 3;
  CountedSource source(state.source, state.bytes_read);
  std::exception_ptr failure;
  for (size_t next = 0, end = wanted.size(); next < end && room > 0 && !stop.stop_requested(); ++next) {
    if (state.resident.contains(keys[next])) continue;
    try {
      Footer footer = read_resident(source, wanted[next]);
      while (end > next && state.resident_bytes + footer.bytes() > room) state.unpin(keys[--end]);
      if (end > next) state.pin(keys[next], std::move(footer));
    } catch (const Error&) {
      failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
}

void SegmentCache::count_rows(const Layer& layer, size_t rows) {
  (is_band(layer.kind) ? state_->band_rows : state_->skim_rows) += rows;
}

}  // namespace corrow
