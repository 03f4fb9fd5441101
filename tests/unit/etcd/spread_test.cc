#include "etcd/spread.h"

#include <gtest/gtest.h>

#include <format>
#include <random>

#include "etcd/change_plan.h"

namespace corrow::etcd {
namespace {

constexpr size_t kWanted = 7;

// False if the steward would leave the seats as they are.
bool change(std::vector<Seat>& seats, const Directory& directory, const Cores& cores = {}) {
  std::vector<SeatHealth> health;
  health.reserve(seats.size());
  for (const Seat& seat : seats)
    health.push_back({.seat = seat, .crowding = crowding_of(seat.node(), seats, directory, cores)});
  std::optional<NodeId> spreader;
  for (const NodeAddress& node : directory.all()) {
    if (!std::ranges::contains(seats, node.id, &Seat::node) && would_spread(node.id, seats, directory, cores))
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

TEST(Spread, SeatsMoveToTheMachinesWithCoresToSpareAndThenRest) {
  std::vector<NodeAddress> nodes;
  nodes.reserve(12);
  for (NodeId id = 0; id < 12; ++id) nodes.push_back({.id = id, .host = std::format("host-{}", id)});
  const Directory directory(nodes);
  const Cores cores{{0, 1}, {1, 2}, {2, 8},  {3, 8},  {4, 8},  {5, 8},
                    {6, 7}, {7, 1}, {8, 64}, {9, 16}, {10, 4}, {11, 3}};
  std::vector<Seat> seats(kWanted);
  for (size_t seat = 0; seat < kWanted; ++seat) seats[seat].set_node(seat);
  for (int changes = 0; change(seats, directory, cores); ++changes) ASSERT_LT(changes, 20);
  const std::set seated(std::from_range, seats | std::views::transform(&Seat::node));
  EXPECT_TRUE(std::ranges::includes(seated, std::set<NodeId>{2, 3, 4, 5, 8, 9}));
  EXPECT_EQ(seated.count(6) + seated.count(10), 1U);
}

TEST(Spread, ANodeThatHasNotToldItsCoresComesBeforeNoneThatHas) {
  const Directory directory({{.id = 0, .host = "a"}, {.id = 1, .host = "b"}});
  const Cores cores{{1, 1}};
  EXPECT_GE(crowding_of(0, {}, directory, cores), crowding_of(1, {}, directory, cores));
}

}  // namespace
}  // namespace corrow::etcd
