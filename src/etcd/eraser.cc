#include "etcd/eraser.h"

#include <spdlog/spdlog.h>

#include "etcd/forks.h"

namespace corrow::etcd {

void Eraser::step(const Report& own, const std::function<bool(NodeId)>& is_retired) {
  constexpr Duration kTimeout = 2s;
  const bool has_a_past = own.generation() > 0 || !own.forks().ends().empty();
  std::set<NodeId> suspects;
  for (const NodeAddress& node : directory_.all()) {
    if (is_retired(node.id) || (has_a_past && !cleared_.contains(node.id))) suspects.insert(node.id);
  }
  Reports strays;
  for (const auto& [node, report] : supervisors_.survey(suspects)) {
    const bool is_given_up = report.generation() < own.generation() || is_overtaken(report, own) ||
                             (is_retired(node) && report.generation() == own.generation());
    if (!is_given_up || (!report.running() && !report.has_log())) cleared_.insert(node);
    if (is_given_up && (report.member() != 0 || report.has_log())) strays[node] = report;
  }
  if (strays.empty()) return;

  Link& leader = client_.link(self_);
  client_.read_current(leader, Context(kTimeout));
  const std::vector<Seat> seats = client_.read_seats(leader, kTimeout);
  std::map<NodeId, Order> orders;
  for (const auto& [node, report] : strays) {
    const uint64_t member = report.has_log() ? report.log().member() : report.member();
    if (std::ranges::contains(seats, member, &Seat::member)) continue;
    spdlog::info("catalog: the member on node {} is not of this catalog any more, and is erased", node);
    Order& order = orders[node];
    order.set_kind(Order::ERASE);
    order.set_ticket(report.ticket());
    order.set_generation(own.generation());
  }
  supervisors_.send(orders, kTimeout);
}

}  // namespace corrow::etcd
