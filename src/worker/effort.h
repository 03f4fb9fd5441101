#pragma once

#include <atomic>
#include <ctime>
#include <map>
#include <mutex>

#include "base/threads.h"
#include "worker/disk_pace.h"
#include "worker/slice_call.h"

namespace corrow {

// The processor time that one call has had, even from threads that are still at it. Safe to use from many
// threads.
class Effort {
 public:
  // `stretch` is that of the call.
  explicit Effort(const DiskPace& pace, float stretch = 1) : pace_(pace), gateways_stretch_(stretch) {}

  // The calling thread works for the call between these.
  void begin();
  void end();

  Duration spent() const;
  bool has_thread() const;
  DiskWork disk_work() const { return {pace_.delivered() - delivered_before_, pace_.slowness()}; }
  // Whether this node's cores or its disk have been at work since the call came. The call then waits for its
  // turn, and not for a disk that is failing.
  //
  // A node with a `stretch` can get only a part of its cores, and is judged by that part. But only as far as
  // the gateway's node is no better off, since work should leave a node that alone is starved.
  bool is_amid_work(unsigned cores, float stretch = 1) const;

  // The size by which this node now orders the call.
  std::atomic<Duration> size{};

 private:
  mutable std::mutex mutex_;
  std::map<clockid_t, Duration> begun_;  // By each thread's own clock.
  Duration ended_{};
  const DiskPace& pace_;
  const float gateways_stretch_;
  const Duration delivered_before_ = pace_.delivered();
  const Clock::time_point arrival_ = Clock::now();
  const Duration process_time_ = thread_time(CLOCK_PROCESS_CPUTIME_ID);
};

}  // namespace corrow
