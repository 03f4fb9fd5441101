#include "index/memory_cache.h"

#include <absl/hash/hash.h>

#include "base/steps.h"

namespace corrow {
namespace {

constexpr size_t kEntryBytes = 384;
constexpr size_t kMostGone = 1 << 14;  // That are remembered.

}  // namespace

size_t MemoryCache::Hash::operator()(const Key& key) const {
  return absl::HashOf(key.object.volume, key.object.object, key.object.offset, key.kind, key.detail);
}

bool MemoryCache::has(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(key);
  return found != entries_.end() && found->second->kept;
}

MemoryCache::Entries::iterator MemoryCache::entry_of(const Key& key) {
  if (const auto found = entries_.find(key); found != entries_.end()) return found->second;
  for (; gone_.size() >= kMostGone; gone_.pop_front()) entries_.erase(gone_.front().key);
  return entries_[key] = gone_.emplace(gone_.end(), key);
}

std::shared_ptr<const void> MemoryCache::obtain(const Key& key, Use use, const std::function<Made()>& make) {
  std::shared_ptr<std::mutex> making;
  auto find = [&] {
    const std::lock_guard lock(mutex_);
    const auto entry = entry_of(key);
    std::shared_ptr<const void> value = entry->in_use.lock();
    if (value)
      note_use(entry, value, use);
    else if (!making)
      making = entry->making;
    return value;
  };
  if (auto value = find()) return value;
  const std::lock_guard alone(*making);
  if (auto value = find()) return value;

  const auto [value, bytes] = make();
  const std::lock_guard lock(mutex_);
  const auto entry = entry_of(key);
  if (!entry->kept) {
    entry->in_use = value;
    entry->bytes = bytes + kEntryBytes;
    note_use(entry, value, use);
  }
  return value;
}

bool MemoryCache::admits(const Key& key, size_t bytes) {
  const std::lock_guard lock(mutex_);
  const auto entry = entry_of(key);
  if (entry->kept) return true;
  entry->bytes = bytes + kEntryBytes;
  if (room_for(*entry, Use::kWanted)) return true;
  note_use(entry, nullptr, Use::kWanted);
  return false;
}

void MemoryCache::lend(size_t bytes) {
  const std::lock_guard lock(mutex_);
  lent_ = bytes;
  while (!kept_.empty() && held_ + bytes > capacity_) drop_oldest();
}

void MemoryCache::drop_oldest() {
  held_ -= static_cast<int64_t>(kept_.front().bytes);
  hand_over_bytes(-static_cast<int64_t>(kept_.front().bytes));
  kept_.front().kept = nullptr;
  gone_.splice(gone_.end(), kept_, kept_.begin());
}

void MemoryCache::note_use(Entries::iterator entry, const std::shared_ptr<const void>& value, Use use) {
  const bool wanted = use == Use::kWanted;
  if (entry->kept) {
    if (wanted) kept_.splice(kept_.end(), kept_, entry);
  } else if (++intakes_; const std::optional<Entries::iterator> end = room_for(*entry, use)) {
    while (kept_.begin() != end) drop_oldest();
    entry->kept = value;
    held_ += static_cast<int64_t>(entry->bytes);
    hand_over_bytes(static_cast<int64_t>(entry->bytes));
    kept_.splice(wanted ? kept_.end() : kept_.begin(), gone_, entry);
  } else {
    gone_.splice(gone_.end(), gone_, entry);
  }
  if (wanted) entry->last_use = ++uses_;
}

std::optional<MemoryCache::Entries::iterator> MemoryCache::room_for(const Entry& entry, Use use) {
  const uint64_t unused_since = use != Use::kWanted ? 0 : entry.last_use == 0 ? uses_ + 1 : entry.last_use;
  auto end = kept_.begin();
  for (size_t found = room(); found < entry.bytes; found += end++->bytes)
    if (end == kept_.end() || end->last_use >= unused_since) return std::nullopt;
  return end;
}

}  // namespace corrow
