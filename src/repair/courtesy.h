#pragma once

#include "base/counters.h"
#include "base/threads.h"

namespace corrow::cluster {

// Lets one thread's background work fall into the gaps between this node's searches. A low priority in the
// kernel would not do, since most of that work is on other threads and nodes.
class Courtesy {
 public:
  explicit Courtesy(Counters& counters) : running_(counters["slice_calls_running"]) {}

  // Call it between steps. It waits while searches run, but the work keeps a fifth of the time.
  void give_way(const std::stop_token& stop) {
    const auto now = Clock::now();
    const auto until = now + std::min(kWaitForEachStep * (now - resumed_), kLongestWait);
    while (running_ > 0 && Clock::now() < until && sleep_for(kLookEvery, stop)) {
    }
    resumed_ = Clock::now();
  }

 private:
  static constexpr int kWaitForEachStep = 4;
  static constexpr Duration kLongestWait = 5s;
  static constexpr Duration kLookEvery = 10ms;

  const Counter& running_;
  Clock::time_point resumed_ = Clock::now();
};

}  // namespace corrow::cluster
