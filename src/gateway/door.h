#pragma once

#include "base/counters.h"
#include "gateway/paces.h"
#include "membership/health.h"
#include "volumes/objects.h"
#include "worker/admission.h"

namespace corrow {

// Decides whether a gateway takes on a new search. Refusing here wastes no work, where refusing slices would
// waste what the other nodes had done. Safe to use from many threads.
//
// A search is let in if each of its slices has a holder where it would not wait long. So one slow node shuts
// nobody out, and dear searches are refused long before cheap ones.
class Door {
 public:
  // `backlog` is of this node's calls.
  Door(Health& health, const Admission& backlog, Counter& refused)
      : health_(health), backlog_(backlog), refused_(refused) {}

  // Keep the ticket until the search has a first result. Throws kRetry if the user has a full share, and
  // Overloaded if the cluster has. `holders` gives those of the search's slices. That takes a plan, so it is
  // asked only where some nodes are full and most are not.
  Admission::Ticket let_in(const std::string& user, std::span<const Paces::Outlook> outlooks,
                           const std::function<std::vector<Holders>()>& holders);

 private:
  // A user's, since this gateway last let one of their searches in.
  struct Refusals {
    Clock::time_point first;
    Clock::time_point last;
  };

  Duration longest_wait(const std::string& user, bool has_searches);

  Health& health_;
  const Admission& backlog_;
  Counter& refused_;
  std::mutex mutex_;
  std::map<std::string, Refusals> refusals_;
  Admission unanswered_{"searches", {.each_user = SIZE_MAX, .all = SIZE_MAX}};
};

}  // namespace corrow
