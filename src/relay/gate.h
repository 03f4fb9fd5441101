#pragma once

#include <condition_variable>
#include <list>
#include <memory>

#include "base/types.h"

namespace corrow::relay {

// Lets `width` threads in at once, in the order in which they came.
class Gate {
 public:
  explicit Gate(size_t width) : free_(width) {}

  // The place is taken while the result lives. Null if none came free in time.
  std::shared_ptr<void> enter(Duration patience, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    const auto own = waiting_.emplace(waiting_.end());
    const bool entered = own->wait_for(lock, stop, patience, [&] {
      return free_ > 0 && own == waiting_.begin();
    }) && !stop.stop_requested();
    waiting_.erase(own);
    free_ -= entered;
    call_next();
    if (!entered) return nullptr;
    return {this, [](Gate* gate) {
              std::lock_guard leaving(gate->mutex_);
              ++gate->free_;
              gate->call_next();
            }};
  }

 private:
  void call_next() {
    if (free_ > 0 && !waiting_.empty()) waiting_.front().notify_one();
  }

  std::mutex mutex_;
  size_t free_;
  std::list<std::condition_variable_any> waiting_;
};

}  // namespace corrow::relay
