#pragma once

#include <array>
#include <mutex>

#include "base/types.h"

namespace corrow::cluster {

// Decides when a slow read is worth asking of another node as well. It learns how long calls of each size
// take, and holds the bytes read twice to a small share of all. Safe to use from many threads.
class Hedging {
 public:
  // A call for `bytes` was answered after `took`.
  void learn(size_t bytes, Duration took);
  // Whether to hedge a call for `bytes` that has waited this long; if so, `cost` bytes are spent on it.
  bool grant(size_t bytes, Duration waited, size_t cost);

 private:
  struct Estimate {
    Duration mean = 10ms;
    Duration deviation = 5ms;
  };
  Estimate& estimate_for(size_t bytes);

  std::mutex mutex_;
  std::array<Estimate, 8> estimates_;
  int64_t budget_ = 0;  // Bytes.
};

}  // namespace corrow::cluster
