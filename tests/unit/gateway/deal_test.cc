#include "gateway/deal.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "worker/homes.h"

namespace corrow {
namespace {

struct Dealt {
  double unevenness = 0;  // The longest time of any node, against an even deal.
  double moved = 0;       // The share of the segments that left home.
};

// Eight volumes for each node. Some take four times the segments that others do. A volume has four copies,
// unless `is_harder`: then it has three, and one segment in seven is short.
std::vector<Hand> drawn_hands(NodeId nodes, uint32_t segments, const cluster::Roster& roster,
                              bool is_harder) {
  std::mt19937_64 random(nodes);
  std::vector<Holders> volumes;
  std::vector<double> sizes;
  for (NodeId volume = 0; volume < 8 * nodes; ++volume) {
    for (Holders& holders = volumes.emplace_back(Holders{volume % nodes});
         holders.size() < (is_harder ? 3 : 4);) {
      if (const NodeId node = random() % nodes; !std::ranges::contains(holders, node))
        holders.push_back(node);
    }
    sizes.push_back(1 + random() % 4);
  }
  std::discrete_distribution<uint64_t> some_volume(sizes.begin(), sizes.end());
  std::vector<Hand> hands;
  for (uint32_t object = 0; object < segments; ++object) {
    const uint64_t volume = some_volume(random);
    const Holders holders = home_first({.volume = volume, .object = object}, volumes[volume], roster);
    const double weight = is_harder && object % 7 == 0 ? std::ldexp(1 + random() % (1 << 22), -22) : 1;
    hands.push_back({.weight = weight, .node = holders[0], .spare = holders[1]});
  }
  return hands;
}

Dealt deal_drawn(NodeId nodes, uint32_t segments, const std::function<unsigned(NodeId)>& cores,
                 bool is_harder = false) {
  cluster::Roster roster;
  std::vector<double> speeds;
  for (NodeId node = 0; node < nodes; ++node) speeds.push_back(roster.nodes[node].cores = cores(node));
  std::vector<Hand> hands = drawn_hands(nodes, segments, roster, is_harder);
  const std::vector<Hand> at_home = hands;
  even_out(hands, speeds);
  Dealt dealt;
  std::vector<double> times(nodes);
  double all = 0;
  for (const auto& [hand, before] : std::views::zip(hands, at_home)) {
    times[hand.node] += hand.weight / speeds[hand.node], all += hand.weight;
    dealt.moved += hand.node == before.node ? 0 : 1.0 / segments;
  }
  dealt.unevenness = std::ranges::max(times) * std::ranges::fold_left(speeds, 0.0, std::plus()) / all;
  testing::Test::RecordProperty(std::format("{}_on_{}", segments, nodes),
                                std::format("{:.3f}, moved {:.3f}", dealt.unevenness, dealt.moved));
  return dealt;
}

TEST(Deal, NoNodeHasMuchMoreThanItsShareAndMostSegmentsStayAtHome) {
  for (const auto& [nodes, most] : {std::pair<NodeId, double>{12, 1.021}, {240, 1.021}, {900, 1.06}}) {
    const Dealt dealt = deal_drawn(nodes, 20'000, [](NodeId) { return 8; });
    EXPECT_LT(dealt.unevenness, most);
    EXPECT_LT(dealt.moved, 0.2);
    EXPECT_LT(deal_drawn(nodes, 20'000, [](NodeId) { return 8; }, /*is_harder=*/true).unevenness, most);
  }
}

TEST(Deal, WithFewSegmentsNoNodeHasTwoMoreThanItsShare) {
  for (const NodeId nodes : {7, 12, 40})
    EXPECT_LE(deal_drawn(nodes, 4 * nodes, [](NodeId) { return 1; }).unevenness, 1.25);
}

TEST(Deal, MachinesThatDifferFourfoldGetWorkByTheirCores) {
  EXPECT_LT(deal_drawn(40, 4000, [](NodeId node) { return node % 2 == 0 ? 8 : 32; }).unevenness, 1.1);
}

TEST(Deal, NewNodesThatHoldLittleLeaveTheOthersEven) {
  std::vector<Hand> hands = drawn_hands(12, 2000, {}, /*is_harder=*/true);
  for (NodeId newcomer = 12; newcomer < 24; ++newcomer) hands[newcomer].spare = newcomer;
  even_out(hands, std::vector(24, 1.0));
  std::vector<double> loads(12);
  for (const Hand& hand : hands | std::views::drop(24)) loads.at(hand.node) += hand.weight;
  EXPECT_LT(std::ranges::max(loads), 1.04 * std::ranges::fold_left(loads, 0.0, std::plus()) / 12);
}

TEST(Deal, ManyBurstsAreSharedEvenly) {
  std::vector<Hand> hands = drawn_hands(800, 20'000, {}, /*is_harder=*/true);
  for (const auto [index, hand] : std::views::enumerate(hands)) hand.weight = index % 20 == 0 ? 25 : 1;
  even_out(hands, std::vector(800, 1.0));
  std::vector<int> bursts(800);
  for (const Hand& burst : hands | std::views::stride(20)) ++bursts[burst.node];
  EXPECT_LE(std::ranges::max(bursts), 3);
}

TEST(Bursts, ARateThatOnlyDriftsIsNoBurst) {
  constexpr uint32_t kRows = 1 << 22;
  Timeline timeline;
  for (uint64_t segment = 0; segment < 100; ++segment)
    timeline.segments.push_back({segment * kRows, kRows, 0, {.event_hz = segment < 10 ? 1e6F : 1e3F}});
  const Bursts bursts(timeline);
  EXPECT_EQ(bursts.weight({.rows = kRows, .event_hz = 2e3}), 1);
  EXPECT_TRUE(bursts.is_heavy({.rows = kRows, .event_hz = 1e6}));
  EXPECT_EQ(bursts.weight({.rows = 1000, .event_hz = 1e5}), 100);
  EXPECT_FALSE(bursts.is_heavy({.rows = 1000, .event_hz = 1e5}));
}

}  // namespace
}  // namespace corrow
