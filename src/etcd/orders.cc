#include "etcd/orders.h"

#include "base/release.h"

namespace corrow::etcd {

Reports Supervisors::send(const std::map<NodeId, Order>& orders, Duration timeout) const {
  std::map<NodeId, std::future<Reply>> replies;
  for (const auto& [node, order] : orders) {
    replies[node] = transport.start_call(node, kOrderMethod, order.SerializeAsString(), timeout);
  }
  Reports reports;
  for (auto& [node, future] : replies) {
    if (Reply reply = future.get()) check(reports[node].ParseFromString(*reply), "a report parses");
  }
  std::erase_if(reports, [this](const auto& entry) {
    return !entry.second.cluster().empty() && entry.second.cluster() != cluster_id_;
  });
  return reports;
}

Reports Supervisors::survey(const std::set<NodeId>& nodes) const {
  std::map<NodeId, Order> orders;
  for (NodeId node : nodes) orders[node].set_kind(Order::REPORT);
  return send(orders, 1s);
}

bool any_refuses_key(Transport& transport, const std::set<NodeId>& nodes, Duration timeout) {
  std::vector<std::future<Reply>> replies;
  for (const NodeId node : nodes) replies.push_back(transport.start_call(node, kReleaseMethod, {}, timeout));
  return std::ranges::any_of(replies, [](std::future<Reply>& future) {
    const Reply reply = future.get();
    return !reply && std::string_view(reply.error().what()).contains("certificate revoked");
  });
}

}  // namespace corrow::etcd
