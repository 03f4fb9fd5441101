#pragma once

#include <array>
#include <mutex>

#include "base/types.h"

namespace corrow::cluster {

// Decides how long a write waits for a node, from what a new start would cost and from how long this node's
// writes have taken lately. Safe to use from many threads.
class WritePace {
 public:
  struct Patience {
    Duration stalled;  // For a node that answers no ping.
    Duration part;     // For one part to be synced.
  };

  // A node took this long to sync one part.
  void observe(Duration took);
  // `tries` counts from 1. Patience grows with it, so that a write gets through when every node is slow.
  Patience patience(int tries, size_t fragment_bytes) const;

 private:
  mutable std::mutex mutex_;
  std::array<Duration, 31> latest_{};
  size_t observed_ = 0;
};

}  // namespace corrow::cluster
