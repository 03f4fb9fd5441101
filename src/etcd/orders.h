#pragma once

#include <set>

#include "base/transport.h"
#include "etcd/quorum.h"

namespace corrow::etcd {

constexpr std::string_view kOrderMethod = "etcd.order";

// Calls the supervisors of one cluster. A node that names another counts as silent.
class Supervisors {
 public:
  Supervisors(Transport& transport, std::string cluster_id)
      : transport(transport), cluster_id_(std::move(cluster_id)) {}

  // Sends all orders at once. Returns the reports of the nodes that obeyed in time.
  Reports send(const std::map<NodeId, Order>& orders, Duration timeout) const;
  // Asks each node for its report.
  Reports survey(const std::set<NodeId>& nodes) const;

  Transport& transport;

 private:
  const std::string cluster_id_;
};

// Whether any of them says that this node's key is revoked.
bool any_refuses_key(Transport& transport, const std::set<NodeId>& nodes, Duration timeout);

}  // namespace corrow::etcd
