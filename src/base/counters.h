#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

namespace corrow {

using Counter = std::atomic<int64_t>;

// One node's counts and gauges, for `corrow status` and the metrics. Safe to use from many threads.
class Counters {
 public:
  // The reference stays valid, so look it up once.
  Counter& operator[](const std::string& name) {
    std::lock_guard lock(mutex_);
    return counters_[name];
  }
  std::map<std::string, int64_t> read() const {
    std::lock_guard lock(mutex_);
    return {counters_.begin(), counters_.end()};
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, Counter> counters_;
};

}  // namespace corrow
