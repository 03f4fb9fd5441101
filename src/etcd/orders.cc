#include "etcd/orders.h"

#include <future>

namespace corrow::etcd {

Reports send_orders(Transport& transport, const std::map<NodeId, Order>& orders, Duration timeout) {
  std::map<NodeId, std::future<Reply>> replies;
  for (const auto& [node, order] : orders) {
    std::promise<Reply> promise;
    replies[node] = promise.get_future();
    transport.call(
        node, kOrderMethod, order.SerializeAsString(), timeout, {},
        [promise = std::move(promise)](Reply reply) mutable { promise.set_value(std::move(reply)); });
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
