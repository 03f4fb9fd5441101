#pragma once

#include <condition_variable>
#include <list>

#include "worker/admission.h"

namespace corrow {

// Bounds the memory that searches hold on one node, beyond that of the pages which the scheduler's threads
// are running. Safe to use from many threads.
//
// A page that gives way keeps its memory, so it needs a place. Places grow scarce in three steps: first a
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

  // For a call's tally. Throws kRetry beyond the budget.
  Admission::Ticket admit_bins(const std::string& user, size_t bins) { return bins_.admit(user, bins); }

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
  // Eight bytes each. Several gateways' searches meet here, so it is some times what one of them admits.
  Admission bins_{"histogram bins", {.each_user = 16'000'000, .all = 48'000'000}};
};

}  // namespace corrow
