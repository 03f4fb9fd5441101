#pragma once

#include <set>

#include "base/transport.h"
#include "etcd/quorum.h"

namespace corrow::etcd {

constexpr std::string_view kOrderMethod = "etcd.order";

// Sends all orders at once. Returns the reports of the nodes that obeyed in time.
Reports send_orders(Transport& transport, const std::map<NodeId, Order>& orders, Duration timeout);

// Asks each node for its report.
Reports survey(Transport& transport, const std::set<NodeId>& nodes);

// Whether any of them says that this node's key is revoked.
bool any_refuses_key(Transport& transport, const std::set<NodeId>& nodes, Duration timeout);

}  // namespace corrow::etcd
