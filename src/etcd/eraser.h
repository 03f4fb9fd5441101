#pragma once

#include "etcd/client.h"
#include "etcd/orders.h"

namespace corrow::etcd {

// Members without a seat may run, or start, a second catalog: in a history that a declaration or a restore
// gave up, or on retired nodes. The leader's node erases them. Call from one thread.
class Eraser {
 public:
  Eraser(NodeId self, const Directory& directory, const Supervisors& supervisors, Client& client)
      : self_(self), directory_(directory), supervisors_(supervisors), client_(client) {}

  // This node's member leads, and `own` is its report. Throws kRetry.
  void step(const Report& own, const std::function<bool(NodeId)>& is_retired);
  void rest() { cleared_.clear(); }

 private:
  const NodeId self_;
  const Directory& directory_;
  const Supervisors& supervisors_;
  Client& client_;
  std::set<NodeId> cleared_;  // They have answered, and have no such member.
};

}  // namespace corrow::etcd
