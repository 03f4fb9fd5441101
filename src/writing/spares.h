#pragma once

#include <deque>
#include <mutex>

#include "base/types.h"

namespace corrow::dataset {

// Large buffers between two uses. Fresh pages from the kernel cost more than filling them, most of all in a
// virtual machine. There are never more than were in use at once. Safe to use from many threads.
template <class Buffer>
class Spares {
 public:
  // Empty if there is none.
  Buffer take() {
    std::lock_guard lock(mutex_);
    if (spares_.empty()) return {};
    Buffer buffer = std::move(spares_.back().buffer);
    spares_.pop_back();
    return buffer;
  }

  void give(Buffer buffer) {
    std::lock_guard lock(mutex_);
    spares_.push_back({std::move(buffer), Clock::now()});
  }

  // Frees those that nobody has wanted for `longest`.
  void expire(Duration longest) {
    std::deque<Spare> expired;  // Freed after the lock is released.
    std::lock_guard lock(mutex_);
    while (!spares_.empty() && Clock::now() - spares_.front().since >= longest) {
      expired.push_back(std::move(spares_.front()));
      spares_.pop_front();
    }
  }

 private:
  struct Spare {
    Buffer buffer;
    Clock::time_point since;
  };

  std::mutex mutex_;
  std::deque<Spare> spares_;
};

}  // namespace corrow::dataset
