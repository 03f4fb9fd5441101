#pragma once

#include <map>
#include <mutex>

#include "base/counters.h"
#include "gateway/broadcast.h"

namespace corrow {

// A node that one search finds far slower than its fellows is left out by all, as if it were down. Then it is
// tried again, and each relapse lasts longer. Only a few nodes are on probation at a time, so load that slows
// many takes little away. Close `peers` before destroying it. Safe to use from many threads.
//
// The news goes into each node's Health.
class Probation {
 public:
  Probation(Peers& peers, RosterNow roster, Counters& counters);

  // The node has kept a call waiting for `lag`. It is no use to say so of one that is on probation, nor for
  // one that is.
  void accuse(NodeId node, Duration lag);
  bool holds(NodeId node) const { return peers_.health().standing(node, Work::kSearch).lag > 0s; }

 private:
  struct Term {
    Clock::time_point began;
    Duration time{};
  };

  // False if there is no room for it.
  bool begin(NodeId node, Duration lag, Duration time);
  // Needs `mutex_`. The node that must leave if one more is to come.
  std::optional<NodeId> in_the_way(size_t nodes) const;

  Peers& peers_;
  const RosterNow roster_;
  Counter& begun_;
  std::mutex mutex_;
  Clock::time_point last_accused_ = Clock::time_point::min();
  std::map<NodeId, Term> terms_;  // The last of each.
  const Broadcast news_;
};

}  // namespace corrow
