#pragma once

#include <mutex>

#include "base/types.h"

namespace corrow::cluster {

// Holds the bytes that are read twice, to get past a late holder, to a small share of all. Safe to use from
// many threads.
class HedgeBudget {
 public:
  // A call for `bytes` was answered.
  void earn(size_t bytes);
  // Whether to hedge a call that has waited this long, and was late after `limit`. If so, `cost` bytes are
  // spent.
  bool grant(Duration waited, Duration limit, size_t cost);

 private:
  std::mutex mutex_;
  int64_t bytes_ = 0;
};

}  // namespace corrow::cluster
