#pragma once

#include <condition_variable>
#include <expected>

#include "base/error.h"
#include "catalog/kv.h"

namespace corrow::relay {

// Kv::revision(), once for all threads that wait together.
class SharedRead {
 public:
  // A read that is under way may miss a commit that returned before this call. So only its failure counts.
  Kv::Revision from(Kv& store, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    const uint64_t needed = begun_ + 1;
    do {
      if (begun_ == ended_) {
        read(store, lock);
      } else if (!has_ended_.wait(lock, stop, [&, awaited = begun_] { return ended_ >= awaited; })) {
        fail(Fault::kRetry, "the call was abandoned");
      }
      if (!last_) throw Error(last_.error());
    } while (ended_ < needed);
    return *last_;
  }

  // The result of the last read, if it has lately succeeded.
  std::optional<Kv::Revision> within(Duration age) {
    std::lock_guard lock(mutex_);
    return last_ && ended_ > 0 && Clock::now() < ended_at_ + age ? std::optional(*last_) : std::nullopt;
  }

 private:
  using Result = std::expected<Kv::Revision, Error>;

  void read(Kv& store, std::unique_lock<std::mutex>& lock) {
    ++begun_;
    lock.unlock();
    Result result;
    try {
      result = store.revision();
    } catch (...) {
      result = std::unexpected(current_error());
    }
    lock.lock();
    last_ = std::move(result);
    ++ended_;
    ended_at_ = Clock::now();
    has_ended_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable_any has_ended_;
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  Clock::time_point ended_at_;
  Result last_;
};

}  // namespace corrow::relay
