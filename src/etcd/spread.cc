#include "etcd/spread.h"

#include <bit>
#include <ranges>

#include "membership/machines.h"

namespace corrow::etcd {

size_t seats_wanted(size_t founders, std::span<const NodeAddress> eligible) {
  const size_t machines = cluster::Machines(eligible).count(
      {std::from_range, eligible | std::views::transform(&NodeAddress::id)});
  return machines >= kMostSeats ? std::max(founders, kMostSeats) : founders;
}

Crowding crowding_of(NodeId node, const std::vector<Seat>& seats, const Directory& directory,
                     const Cores& cores) {
  constexpr unsigned kPlenty = 8;
  Crowding crowding;
  const unsigned told = cores.contains(node) ? cores.at(node) : 0;
  if (!cores.empty())
    crowding.smallness = std::bit_width(kPlenty) - std::bit_width(std::clamp(told, 1U, kPlenty));
  const auto own = directory.find(node);
  for (const Seat& seat : seats) {
    const auto other = directory.find(seat.node());
    if (!own || !other || seat.node() == node) continue;
    crowding.on_machine += other->host == own->host;
    crowding.in_rack += !own->rack.empty() && other->rack == own->rack;
  }
  return crowding;
}

bool would_spread(NodeId node, std::vector<Seat> seats, const Directory& directory, const Cores& cores) {
  seats.emplace_back().set_node(node);
  const Crowding own = crowding_of(node, seats, directory, cores);
  return std::ranges::any_of(
      seats, [&](const Seat& seat) { return crowding_of(seat.node(), seats, directory, cores) > own; });
}

}  // namespace corrow::etcd
