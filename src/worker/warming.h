#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>

#include "base/counters.h"
#include "base/threads.h"
#include "search/search.h"

namespace corrow {

// Reads the sketches of this node's own segments before a search asks for them: one at a time and in order,
// which is what a disk does best. That begins at the node's start, and goes on for segments that come later.
// Where memory is ample it then reads those for which it is a spare, so that a failure costs no reads.
// Safe to use from many threads.
class Warming {
 public:
  struct Sources {
    std::function<std::vector<std::shared_ptr<const Timeline>>()> snapshots;  // The latest of each dataset.
    std::function<std::map<uint64_t, size_t>()> ranks;                        // As Storage::ranks.
    std::function<double()> free_share;                                       // Of the cache.
    std::function<bool(const SegmentInfo&)> preload;                          // False if there is no room.
    std::function<bool(const SegmentInfo&)> is_home;  // Whether this node is, of a segment that it holds.
  };

  Warming(Sources sources, Counters& counters);

  // Until it has first read its own, takes out and returns the slices that it has not come to. Their spares
  // have been doing them, and can go on with that.
  std::vector<Slice> take_cold(std::vector<Slice>& slices, const Timeline& timeline) const;

 private:
  using Segments = std::set<Address>;  // By their footers.

  struct Found {
    std::vector<SegmentInfo> own;
    std::vector<SegmentInfo> spare;
  };

  void read_new_segments(const std::stop_token& stop);
  Found find_new_segments();
  void read(std::span<const SegmentInfo> segments, double least_free_share, const std::stop_token& stop);

  const Sources sources_;
  Counter& left_;
  std::atomic<bool> first_round_ = true;
  mutable std::mutex mutex_;
  Segments tried_;
  std::jthread reader_;
};

}  // namespace corrow
