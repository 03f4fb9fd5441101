#pragma once

#include <mutex>

#include "base/error.h"
#include "base/threads.h"

namespace corrow::cluster {

// Holds background work to a rate. Safe to use from many threads, which then share it.
class Throttle {
 public:
  explicit Throttle(uint64_t bytes_per_second) : rate_(static_cast<double>(bytes_per_second)) {}

  // Waits until work on `bytes` is paid for. Throws kRetry once `stop` is set.
  void pay(size_t bytes, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    const auto now = Clock::now();
    // Time spent on the work counts, but a long rest earns no burst.
    paid_until_ =
        std::max(paid_until_, now - 100ms) + std::chrono::duration_cast<Duration>(1s * bytes / rate_);
    const Duration owed = paid_until_ - now;
    lock.unlock();
    if (!sleep_for(owed, stop)) fail(Fault::kRetry, "the node is stopping");
  }

 private:
  const double rate_;
  std::mutex mutex_;
  Clock::time_point paid_until_;
};

}  // namespace corrow::cluster
