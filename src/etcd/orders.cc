#include "etcd/orders.h"

namespace corrow::etcd {

Reports send_orders(Transport& transport, const std::map<NodeId, Order>& orders, Duration timeout) {
  std::map<NodeId, std::future<Reply>> replies;
  for (const auto& [node, order] : orders) {
    replies[node] = transport.start_call(node, kOrderMethod, order.SerializeAsString(), timeout);
  }
  Reports reports;
  for (auto& [node, future] : replies) {
    if (Reply reply = future.get()) check(reports[node].ParseFromString(*reply), "a report parses");
  }
  return reports;
}

Reports survey(Transport& transport, const std::set<NodeId>& nodes) {
  std::map<NodeId, Order> orders;
  for (NodeId node : nodes) orders[node].set_kind(Order::REPORT);
  return send_orders(transport, orders, 1s);
}

}  // namespace corrow::etcd
