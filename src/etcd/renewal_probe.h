#pragma once

#include <set>

#include "etcd/client.h"

namespace corrow::etcd {

// Members pass renewals of leases to the leader outside Raft, on connections that they make as needed. A
// leader that accepts no new ones thus keeps its lead while every lease runs out. This finds that out, on the
// leader's node. Call from one thread.
class RenewalProbe {
 public:
  RenewalProbe(Client& client, Duration timeout) : client_(client), timeout_(timeout) {}

  // Tries one renewal through one of `followers`. True if so many have failed in a row that the fault must be
  // the leader's.
  bool blames_leader(const std::vector<NodeId>& followers);
  bool in_doubt() const { return !failed_.empty(); }
  void reset() { failed_.clear(); }

 private:
  Client& client_;
  const Duration timeout_;
  NodeId through_ = 0;       // Kept while it works, so that one connection serves.
  std::set<NodeId> failed_;  // Since the last success.
};

}  // namespace corrow::etcd
