#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "cluster/shunned.h"

namespace corrow::cluster {

// Decides how long a write waits for a node, from what a new start would cost and from how long this node's
// writes have taken lately. Safe to use from many threads.
class WritePace {
 public:
  struct Patience {
    Duration stalled;  // For a node that answers no ping.
    Duration part;     // For one part to be synced.

    // For a node that is behind the others. `took` is the time that each of the write's nodes has taken.
    Duration behind(std::vector<Duration> took) const;
  };

  // A node took this long to sync one part.
  void observe(Duration took);
  // `tries` counts from 1. Patience grows with it, so that a write gets through when every node is slow.
  Patience patience(int tries, size_t fragment_bytes) const;

  // The node keeps a write waiting that others have long synced, as one with a slow disk does.
  void add_laggard(NodeId node);
  bool lags(NodeId node) const { return laggards_.contains(node); }

 private:
  Shunned laggards_;
  mutable std::mutex mutex_;
  std::array<Duration, 31> latest_{};
  size_t observed_ = 0;
};

}  // namespace corrow::cluster
