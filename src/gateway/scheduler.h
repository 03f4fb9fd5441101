#pragma once

#include <array>
#include <map>

#include "base/threads.h"

namespace corrow {

// Shares a node's cores between users, in units of work of a few milliseconds. The user who has had the least
// lately goes next.
//
// Long searches, and users who keep the node busy, run on a second set of threads at a low priority in the
// kernel. They get every idle cycle, yet a short search need not even wait for their units to end.
// Safe to use from many threads.
class Scheduler {
 public:
  explicit Scheduler(unsigned cores);

  unsigned cores() const { return cores_; }

  // `unit` must not throw.
  void post(const std::string& user, bool long_running, std::move_only_function<void()> unit);

 private:
  enum Lane { kShort, kLong };

  // Seconds of work, fading with time.
  class Usage {
   public:
    double at(Clock::time_point now) const;
    void add(Duration work, Clock::time_point now);

   private:
    double seconds_ = 0;
    Clock::time_point updated_;
  };

  void run_next(Lane lane);

  const unsigned cores_;
  std::mutex mutex_;
  std::map<std::string, Usage> usage_;
  std::array<std::map<std::string, std::deque<std::move_only_function<void()>>>, 2> waiting_;
  std::array<ThreadPool, 2> threads_;
};

}  // namespace corrow
