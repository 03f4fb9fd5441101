#pragma once

#include <map>
#include <mutex>

#include "base/counters.h"
#include "membership/peers.h"
#include "volumes/roster.h"

namespace corrow {

// A node that one search finds far slower than its fellows is left out by all, as if it were down. Then it is
// tried again, and each relapse lasts longer. Only a few nodes are on probation at a time, so load that slows
// many takes little away. Close `peers` before destroying it. Safe to use from many threads.
//
// The news goes by way of the Grid, and into each node's Health.
class Probation {
 public:
  using RosterNow = std::function<std::shared_ptr<const cluster::Roster>()>;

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

  void begin(NodeId node, Duration lag, Duration time, bool tells_heads, bool tells_branch);
  // Needs `mutex_`. The node that must leave if one more is to come.
  std::optional<NodeId> in_the_way(size_t nodes) const;

  Peers& peers_;
  const RosterNow roster_;
  Counter& begun_;
  std::mutex mutex_;
  Clock::time_point last_accused_ = Clock::time_point::min();
  std::map<NodeId, Term> terms_;  // The last of each.
};

}  // namespace corrow
