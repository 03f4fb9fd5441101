#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "base/counters.h"
#include "base/threads.h"
#include "index/read_ahead.h"
#include "search/search.h"

namespace corrow {

// Keeps in memory what searches will test of this node's segments, from its start on, and for segments that
// come later. That includes those for which it is a spare, so that a failure costs no reads. It takes the
// most useful parts of all segments first, as far as its share of the cache goes.
// Safe to use from many threads.
class Warming {
 public:
  struct Sources {
    std::function<std::vector<std::shared_ptr<const Timeline>>()> snapshots;  // The latest of each dataset.
    std::function<std::map<uint64_t, size_t>()> ranks;                        // As Storage::ranks.
    size_t cache_bytes;
    std::function<size_t(const SegmentInfo&, Depth)> read_ahead;
    std::function<bool(const SegmentInfo&)> is_own;  // Whether this node is its home or its first spare.
  };

  Warming(Sources sources, Counters& counters);

  // Until it has first read its own, takes out and returns the slices that it has not come to. Their spares
  // have been doing them, and can go on with that.
  std::vector<Slice> take_cold(std::vector<Slice>& slices, const Timeline& timeline) const;

 private:
  struct Held {
    SegmentInfo stored;
    bool is_own = false;
    bool was_reached = false;
    std::array<std::optional<size_t>, std::to_underlying(Depth::kLongestSkims) + 1>
        bytes;  // Once it has tried.
  };

  void take_round(const std::stop_token& stop);
  // In the order of their snapshots.
  std::vector<Held*> find_segments(bool anew);
  size_t bytes_of(Held& segment, Depth depth) const;

  const Sources sources_;
  Counter& left_;
  std::atomic<bool> first_round_ = true;
  Clock::time_point next_renewal_;
  mutable std::mutex mutex_;      // For what take_cold() reads.
  std::map<Address, Held> held_;  // By their footers.
  std::jthread reader_;
};

}  // namespace corrow
