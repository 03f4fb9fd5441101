#pragma once

#include "base/counters.h"
#include "base/transport.h"
#include "worker/admission.h"

namespace corrow {

// Decides whether a gateway takes on a new search. Refusing here wastes no work, where refusing slices would
// waste what the other nodes had done. Close `transport` before destroying it. Safe to use from many threads.
//
// Most searches visit most nodes, so under overload they queue on the slowest, and the others look idle. A
// gateway learns from its searches which node that is, and asks it before each new one. It holds two more
// counts to the same limit, since they show a burst sooner: its own node's `backlog` of calls for slices, and
// its own searches that still await a first result.
class Door {
 public:
  Door(Transport& transport, const Admission& backlog, unsigned cores, Counter& refused);

  // Keep the ticket until the search has a first result. Throws kRetry if the user has a full share, and
  // Overloaded if the cluster has.
  Admission::Ticket let_in(const std::string& user);

  // A node that is hard at work says that it has this many calls in hand.
  void note_backlog(NodeId node, size_t calls);

 private:
  // Crosses the network as it is.
  struct Load {
    uint64_t own = 0;  // Of the user who asks.
    uint64_t all = 0;  // Taking at most a share from any user.
    uint64_t limit = 0;
  };

  Load load_of(const Admission& calls, const std::string& user) const;
  std::optional<Load> ask_busiest(const std::string& user);
  void refuse_if_full(const Load& load, const std::string& user);

  Transport& transport_;
  const Admission& backlog_;
  const size_t limit_;
  Counter& refused_;
  std::mutex mutex_;
  NodeId busiest_ = 0;
  size_t its_backlog_ = 0;  // As last heard.
  Admission unanswered_{"searches", {.each_user = SIZE_MAX, .all = SIZE_MAX}};
};

}  // namespace corrow
