#include "etcd/old_members.h"

#include <spdlog/spdlog.h>

#include "base/release.h"
#include "etcd/orders.h"

namespace corrow::etcd {

void stop_old_members(Transport& transport, const std::vector<Seat>& seats) {
  constexpr Duration kTimeout = 500ms;
  const std::string method = std::string(kWithoutLevel).append(kOrderMethod);
  std::map<NodeId, Order> orders;
  for (const Seat& seat : seats) {
    if (seat.named_as_of_old()) orders[seat.node()].set_kind(Order::REPORT);
  }
  const Reports reports = send_orders(transport, std::exchange(orders, {}), kTimeout, method);
  for (const auto& [node, report] : reports) {
    if (!report.running()) continue;
    spdlog::warn("catalog: node {} runs release 0.3.0 or earlier, so its member is stopped", node);
    orders[node].set_kind(Order::STOP);
    orders[node].set_ticket(report.ticket());
  }
  send_orders(transport, orders, kTimeout, method);
}

}  // namespace corrow::etcd
