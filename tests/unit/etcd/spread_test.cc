#include "etcd/spread.h"

#include <gtest/gtest.h>

#include <format>
#include <random>

#include "etcd/change_plan.h"

namespace corrow::etcd {
namespace {

constexpr size_t kWanted = 7;

// False if the steward would leave the seats as they are.
bool change(std::vector<Seat>& seats, const Directory& directory) {
  std::vector<SeatHealth> health;
  health.reserve(seats.size());
  for (const Seat& seat : seats)
    health.push_back({.seat = seat, .crowding = crowding_of(seat.node(), seats, directory)});
  std::optional<NodeId> spreader;
  for (const NodeAddress& node : directory.all()) {
    if (!std::ranges::contains(seats, node.id, &Seat::node) && would_spread(node.id, seats, directory))
      spreader = node.id;
  }
  const auto next = next_change(health, {}, kWanted, 30s, spreader);
  if (!next) return false;
  if (next->kind == MemberChange::Kind::kAdmit) {
    seats.emplace_back().set_node(next->node);
  } else {
    std::erase_if(seats, [&](const Seat& seat) { return seat.node() == next->node; });
  }
  return true;
}

TEST(Spread, SeatsComeToRestOnSevenMachinesAndEvenlyInTheRacks) {
  std::vector<NodeAddress> nodes;
  nodes.reserve(24);
  for (NodeId id = 0; id < 24; ++id)
    nodes.push_back(
        {.id = id, .host = std::format("host-{}", id / 2), .rack = std::format("rack-{}", id / 6)});
  const Directory directory(nodes);
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::ranges::shuffle(nodes, std::mt19937(seed));
    std::vector<Seat> seats(kWanted);
    for (size_t seat = 0; seat < kWanted; ++seat) seats[seat].set_node(nodes[seat].id);
    for (int changes = 0; change(seats, directory); ++changes) {
      ASSERT_GE(seats.size(), kWanted);
      ASSERT_LT(changes, 100);
    }
    ASSERT_EQ(seats.size(), kWanted);
    for (const Seat& seat : seats) ASSERT_LE(crowding_of(seat.node(), seats, directory), (Crowding{0, 1}));
  }
}

}  // namespace
}  // namespace corrow::etcd
