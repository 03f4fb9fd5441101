#pragma once

#include <algorithm>
#include <condition_variable>
#include <memory>
#include <mutex>

namespace corrow::dataset {

// Bytes that many threads share, granted in the order asked. Safe to use from many threads.
class MemoryBudget {
  struct GiveBack {
    size_t bytes;
    void operator()(MemoryBudget* budget) const {
      std::lock_guard lock(budget->mutex_);
      budget->returned_ += bytes;
      budget->changed_.notify_all();
    }
  };

 public:
  using Lease = std::unique_ptr<MemoryBudget, GiveBack>;

  explicit MemoryBudget(size_t bytes) : total_(bytes) {}

  // Waits for other leases to end, so none of them may depend on the caller. One that is larger than the
  // budget waits for all of it.
  Lease take(size_t bytes) {
    bytes = std::min(bytes, total_);
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this, place = asked_ += bytes] { return place <= returned_ + total_; });
    return {this, {bytes}};
  }

 private:
  const size_t total_;
  std::mutex mutex_;
  std::condition_variable changed_;
  uint64_t asked_ = 0;  // Both since the start.
  uint64_t returned_ = 0;
};

}  // namespace corrow::dataset
