#include "etcd/spread.h"

namespace corrow::etcd {

Crowding crowding_of(NodeId node, const std::vector<Seat>& seats, const Directory& directory) {
  Crowding crowding;
  const auto own = directory.find(node);
  for (const Seat& seat : seats) {
    const auto other = directory.find(seat.node());
    if (!own || !other || seat.node() == node) continue;
    crowding.on_machine += other->host == own->host;
    crowding.in_rack += !own->rack.empty() && other->rack == own->rack;
  }
  return crowding;
}

bool would_spread(NodeId node, std::vector<Seat> seats, const Directory& directory) {
  seats.emplace_back().set_node(node);
  const Crowding own = crowding_of(node, seats, directory);
  return std::ranges::any_of(
      seats, [&](const Seat& seat) { return crowding_of(seat.node(), seats, directory) > own; });
}

}  // namespace corrow::etcd
