#pragma once

#include <ctime>
#include <map>
#include <mutex>

#include "base/counters.h"
#include "base/threads.h"

namespace corrow {

// The processor time that one call has had, even from threads that are still at it. Safe to use from many
// threads.
class Effort {
 public:
  // `sound_ns` is of the node's TimedSource.
  explicit Effort(const Counter& sound_ns) : sound_ns_(sound_ns) {}

  // The calling thread works for the call between these.
  void begin();
  void end();

  Duration spent() const;
  // Whether this node's cores or its disk have been at work since the call came. The call then waits for its
  // turn, and not for a disk that is failing.
  bool is_amid_work(unsigned cores) const;

 private:
  mutable std::mutex mutex_;
  std::map<clockid_t, Duration> begun_;  // By each thread's own clock.
  Duration ended_{};
  const Counter& sound_ns_;
  const int64_t read_before_ = sound_ns_;
  const Clock::time_point arrival_ = Clock::now();
  const Duration process_time_ = thread_time(CLOCK_PROCESS_CPUTIME_ID);
};

}  // namespace corrow
