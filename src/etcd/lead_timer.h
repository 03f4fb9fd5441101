#pragma once

#include "etcd/client.h"

namespace corrow::etcd {

// Finds a leader that answers far more slowly than other voters do, whether it lacks a core or a sound link.
// etcd keeps such a leader, and its own node would be slow to act. Call from one thread.
class LeadTimer {
 public:
  explicit LeadTimer(Client& client) : client_(client) {}

  // For each step of a follower. Only the two voters after the leader time it. Where all machines are short
  // of cores any leader is slow, so each change of leader quadruples the time for which the next is left
  // alone. A step times one answer, since a single pause of a sound leader makes all those in it late.
  bool finds_slow(NodeId self, NodeId leader, std::vector<NodeId> voters);

 private:
  Duration time_answer(NodeId node);

  Client& client_;
  std::optional<NodeId> leader_;
  Clock::time_point leading_since_;
  Duration grace_{};
  size_t comparisons_ = 0;
  int late_ = 0;  // This and the next: answers since the first late one.
  int early_ = 0;
};

}  // namespace corrow::etcd
