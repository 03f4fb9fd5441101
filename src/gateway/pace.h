#pragma once

#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/types.h"

namespace corrow {

// Learns which nodes lag behind the rest, so that a gateway gives them fewer slices. A search of hundreds of
// nodes waits for the slowest, and under load that one's queue grows first. Safe to use from many threads.
class Pace {
 public:
  // What a row counts for on each node that lags. On the others it counts 1, and their share stays the same
  // from search to search, which keeps their caches warm.
  using Weights = std::unordered_map<NodeId, double>;
  using Latencies = std::vector<std::pair<NodeId, Duration>>;

  Weights weights() const;

  // How long each node took over the first call of one search.
  void observe(Latencies latencies);

 private:
  mutable std::mutex mutex_;
  Weights weights_;
};

}  // namespace corrow
