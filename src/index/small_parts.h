#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <vector>

namespace corrow {

// Those short parts of one segment's sketch that have been read. They share one entry of
// the cache, since a search needs a dozen, and finding each there would cost more than using it. Safe to use
// from many threads.
class SmallParts {
 public:
  static constexpr size_t kLongest = 64 << 10;  // As stored.

  SmallParts() = default;
  SmallParts(SmallParts&& /*empty*/) noexcept {}

  // Null if it has not been added. It lives as long as this does.
  const void* find(uint64_t id) const {
    const std::lock_guard lock(mutex_);
    return find_locked(id);
  }
  // Returns the same. Another thread's may have come first.
  const void* add(uint64_t id, std::shared_ptr<const void> part, size_t bytes) const {
    const std::lock_guard lock(mutex_);
    if (const void* known = find_locked(id)) return known;
    bytes_ += bytes;
    ids_.push_back(id);
    return parts_.emplace_back(owners_.emplace_back(std::move(part)).get());
  }
  size_t bytes() const {
    const std::lock_guard lock(mutex_);
    return bytes_;
  }

 private:
  const void* find_locked(uint64_t id) const {
    const size_t index = std::ranges::find(ids_, id) - ids_.begin();
    return index < ids_.size() ? parts_[index] : nullptr;
  }

  mutable std::mutex mutex_;
  mutable absl::InlinedVector<uint64_t, 64> ids_;
  mutable absl::InlinedVector<const void*, 64> parts_;
  mutable std::vector<std::shared_ptr<const void>> owners_;
  mutable size_t bytes_ = sizeof(SmallParts);
};

}  // namespace corrow
