#include "index/cache_shard.h"

#include <utility>

namespace corrow {
namespace {

constexpr size_t kEntryOverhead = 256;
constexpr size_t kAdmitOneIn = 16;

}  // namespace

std::shared_ptr<const void> CacheShard::find(const Address& address) {
  std::lock_guard lock(mutex_);
  auto found = entries_.find(address);
  if (found == entries_.end()) return nullptr;
  found->second.used = true;
  return found->second.value;
}

int64_t CacheShard::keep(const Address& address, std::shared_ptr<const void> value, size_t bytes, Tier tier,
                         size_t capacity) {
  std::lock_guard lock(mutex_);
  bytes += kEntryOverhead;
  // A repeated scan of more than fits would evict each piece just before its next use. Once it could only
  // push out its own kind, few are admitted, so most of what the shard holds stays.
  bool crowds_own_kind = tier == kPiece && held() + bytes > capacity && giving_way(capacity) == tier;
  if (crowds_own_kind && ++offered_ % kAdmitOneIn != 0) return 0;
  if (!entries_.emplace(address, Entry{std::move(value), bytes}).second) return 0;
  int64_t before = held();
  queues_[tier].push_back(address);
  bytes_[tier] += bytes;
  make_fit(capacity);
  return static_cast<int64_t>(held()) - before;
}

int64_t CacheShard::shrink_to(size_t capacity) {
  std::lock_guard lock(mutex_);
  int64_t before = held();
  make_fit(capacity);
  return static_cast<int64_t>(held()) - before;
}

CacheShard::Tier CacheShard::giving_way(size_t capacity) const {
  return bytes_[kPiece] > capacity / 8 ? kPiece : kFinder;
}

void CacheShard::make_fit(size_t capacity) {
  while (held() > capacity) {
    Tier tier = giving_way(capacity);
    auto oldest = entries_.find(queues_[tier].front());
    queues_[tier].pop_front();
    if (std::exchange(oldest->second.used, false)) {
      queues_[tier].push_back(oldest->first);
      continue;
    }
    bytes_[tier] -= oldest->second.bytes;
    entries_.erase(oldest);
  }
}

}  // namespace corrow
