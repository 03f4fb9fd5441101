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
// A cheap search is let in if each of its slices has a holder where it would not wait long. So one slow node
// shuts nobody out. A dear search waits in the nodes' line for as long as it takes, if that has room.
class Door {
 public:
  // `backlog` and `line` are of this node's calls, for cheap searches and for dear ones.
  Door(Health& health, const Admission& backlog, const Admission& line, Counter& refused)
      : health_(health), backlog_(backlog), line_(line), refused_(refused) {}

  // For a search that is dear, or has proved so. Returns how many of the user's are in the line already.
  // Throws Overloaded if that is full.
  size_t join_line(const std::string& user);

  // For a cheap search, which `takes` a node so long. Keep the ticket until the search has a first result, or
  // proves dear. Throws kRetry if the user has a full share, and Overloaded if the cluster has. `holders`
  // gives those of the search's slices. That takes a plan, so it is asked only where some nodes are full and
  // most are not.
  Admission::Ticket let_in(const std::string& user, Duration takes, std::span<const Paces::Outlook> outlooks,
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
  const Admission& line_;
  Counter& refused_;
  std::mutex mutex_;
  std::map<std::string, Refusals> refusals_;
  Admission unanswered_{"searches", {.each_user = SIZE_MAX, .all = SIZE_MAX}};
};

}  // namespace corrow
