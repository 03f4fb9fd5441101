#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/counters.h"
#include "index/cache_shard.h"
#include "index/timeline.h"

namespace corrow {

// Something made from a segment that only saves time. It carries its own account of what it holds, so the
// cache need not know.
class Derived {
 public:
  virtual ~Derived() = default;
  virtual size_t bytes() const = 0;
  // Something small that takes its place when room runs out, or null.
  virtual std::shared_ptr<const Derived> remnant() const { return nullptr; }

 private:
  friend class DerivedCache;
  mutable std::atomic<size_t> bytes_ = 0;  // As last counted.
  mutable std::atomic<int64_t> cost_ = 0;  // The nanoseconds that making it took.
  mutable std::atomic<uint64_t> uses_ = 0;
  mutable std::atomic<double> worth_ = 0;
};

// The derived data beside each segment. When room runs out, what saves the least time for each of its bytes
// goes first, and what is not used sinks (greedy-dual-size). Safe to use from many threads.
class DerivedCache {
 public:
  using Entries = std::vector<std::shared_ptr<const Derived>>;

  // Calls `grown` whenever it has taken more room.
  DerivedCache(size_t capacity, Counters& counters, std::function<void()> grown)
      : capacity_(capacity),
        grown_(std::move(grown)),
        held_(counters["derived_bytes"]),
        evicted_(counters["derived_evicted"]) {}

  // Never null.
  std::shared_ptr<const Entries> beside(const SegmentInfo& segment);
  void keep(const SegmentInfo& segment, const std::shared_ptr<const Derived>& derived, Duration cost);
  void drop(const SegmentInfo& segment, const Derived& derived);
  // Once it has grown.
  void charge(const Derived& derived, Duration cost);
  void note_use(const Derived& derived) const;

  size_t bytes() const { return held_; }

 private:
  void make_room();

  const size_t capacity_;
  const std::function<void()> grown_;
  Counter& held_;  // Too high, until room is next made, if something grew after it had gone.
  Counter& evicted_;
  std::atomic<double> floor_ = 0;  // The worth of what went last.
  std::mutex mutex_;
  std::unordered_map<Address, std::shared_ptr<const Entries>, AddressHash> segments_;
};

}  // namespace corrow
