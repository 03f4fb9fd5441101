#pragma once

#include <condition_variable>
#include <list>

#include "worker/admission.h"

namespace corrow {

// Bounds the pages that searches have under way on one node, beyond those which the scheduler's threads are
// running. Their memory is on each call's Meter. Safe to use from many threads.
//
// A page that gives way keeps its thread, so it needs a place. Places grow scarce in three steps: first a
// call gets no extra ones, then a user's further calls wait, and only then those of users who have none.
class SearchBudget {
 public:
  // Held for as long as this lives.
  using Place = std::shared_ptr<void>;

  explicit SearchBudget(unsigned cores) : runners_(cores + 1) {}

  // Null if there is none. An `extra` one is for a call that has a place already.
  Place take_place(const std::string& user, bool extra);
  // A call's first place, first come, first served. Throws kRetry at `until`, or on `stop`.
  Place await_place(const std::string& user, Clock::time_point until, const std::stop_token& stop);
  size_t waiting() const;

 private:
  struct Waiter {
    std::string user;
    Place place;
  };

  // Needs `mutex_`.
  Place place_for(const std::string& user, bool extra);
  void release(const std::string& user);

  const size_t runners_;  // Of one call.
  mutable std::mutex mutex_;
  std::condition_variable_any granted_;
  std::map<std::string, size_t> held_;  // By user.
  size_t all_held_ = 0;
  std::list<Waiter> waiters_;
};

}  // namespace corrow
