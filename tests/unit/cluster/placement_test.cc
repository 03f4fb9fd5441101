#include "volumes/placement.h"

#include "repair/repair_plan.h"
#include "test_cluster.h"
#include "volumes/hedge_budget.h"

namespace corrow::cluster {
namespace {

Roster all_up(NodeId count) {
  Roster roster;
  for (NodeId node = 0; node < count; ++node) roster.nodes[node].up = true;
  return roster;
}

VolumePtr copies_on(const std::vector<NodeId>& nodes) {
  auto volume = std::make_shared<Volume>();
  volume->set_data_fragments(1);
  *volume->mutable_committed() = set_of({0});
  for (const NodeId node : nodes) volume->add_slots()->set_node(node);
  return volume;
}

TEST(NumberSet, AgreesWithBitMasks) {
  const auto from_mask = [](uint32_t mask) {
    std::vector<uint32_t> numbers;
    for (uint32_t bit = 0; bit < 32; ++bit) {
      if (mask >> bit & 1) numbers.push_back(bit);
    }
    return set_of(numbers);
  };
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    const uint32_t a = random();
    const uint32_t b = random();
    ASSERT_EQ((from_mask(a) | from_mask(b)).SerializeAsString(), from_mask(a | b).SerializeAsString());
    ASSERT_EQ((from_mask(a) & from_mask(b)).SerializeAsString(), from_mask(a & b).SerializeAsString());
    ASSERT_EQ((from_mask(a) - from_mask(b)).SerializeAsString(), from_mask(a & ~b).SerializeAsString());
    ASSERT_EQ(contains(from_mask(a), round % 32), a >> round % 32 & 1);
    ASSERT_EQ(numbers_in(from_mask(a)).size(), std::popcount(a));
  }
}

TEST(Placement, VolumesAreDealtEvenlyAndConsecutiveOnesApart) {
  const Roster roster = all_up(7);
  const std::vector<NodeId> nodes(std::from_range, roster.nodes | std::views::keys);
  Dealer dealer;
  std::map<NodeId, int> held;
  std::map<NodeId, int> first;
  std::vector<NodeId> before;
  for (int i = 0; i < 70; ++i) {
    const std::vector<NodeId> hand = dealer.deal(roster, nodes, 3);
    for (const NodeId node : hand) {
      ++held[node];
      EXPECT_FALSE(std::ranges::contains(before, node));
    }
    ++first[hand.front()];
    before = hand;
  }
  for (const NodeId node : nodes) EXPECT_EQ(held[node], 30);
  for (const NodeId node : nodes) EXPECT_NEAR(first[node], 10, 2);
}

TEST(Placement, OneRoundOfCodedVolumesGivesEachNodeItsShareOfDataSlots) {
  const Roster roster = all_up(12);
  const std::vector<NodeId> nodes(std::from_range, roster.nodes | std::views::keys);
  for (int writer = 0; writer < 50; ++writer) {
    Dealer dealer(kRaw);
    std::map<NodeId, int> data_slots;
    for (int volume = 0; volume < 12; ++volume) {
      for (const NodeId node : dealer.deal(roster, nodes, 10, 7) | std::views::take(7)) ++data_slots[node];
    }
    for (const NodeId node : nodes) EXPECT_NEAR(data_slots[node], 7, 1);
  }
}

TEST(Placement, WritesAndRepairsKeepCopiesInDistinctRacks) {
  StorageOptions options = TestCluster::quiet();
  options.repair_delay = 0s;
  TestCluster cluster(9, options, 3);
  cluster.fill(0, 9);
  cluster.destroy(4);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  for (const Saved& one : cluster.saved) {
    std::set<NodeId> racks;
    for (const NodeId node : cluster.nodes_of(one.address.volume)) racks.insert(node % 3);
    ASSERT_EQ(racks.size(), 3U);
  }
}

TEST(Placement, AWriteLeavesASilentRackWithoutTryingEachOfItsNodes) {
  StorageOptions options = TestCluster::quiet();
  options.down_after = 1h;
  TestCluster cluster(36, options, 3);
  for (NodeId node = 1; node < 36; node += 3) cluster.network.isolate(node, true);
  cluster.write_segment(0, 100);
  EXPECT_LE(cluster.total("writes_moved"), 4);
}

// Whether no volume has two slots on nodes whose ids are the same modulo `groups`.
bool is_spread(TestCluster& cluster, NodeId groups) {
  return std::ranges::all_of(cluster.saved, [&](const Saved& one) {
    const std::vector<NodeId> nodes = cluster.nodes_of(one.address.volume);
    const auto group_of = [&](NodeId node) { return node % groups; };
    return std::set(std::from_range, nodes | std::views::transform(group_of)).size() == nodes.size();
  });
}

TEST(Placement, CopiesSpreadAgainOnceARackIsBack) {
  StorageOptions options = TestCluster::quiet();
  options.repair_delay = 0s;
  options.rebalance_pause = 100ms;
  TestCluster cluster(6, options, 3);
  for (NodeId node = 0; node < 6; ++node) cluster.fill(node, 6);
  cluster.crash_together({2, 5});
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  cluster.start(2);
  cluster.start(5);
  EXPECT_TRUE(eventually([&] { return is_spread(cluster, 3); }));
}

TEST(Placement, NodesOnOneMachineShareNoVolume) {
  StorageOptions options = TestCluster::quiet();
  options.repair_delay = 0s;
  TestCluster cluster(0, options);
  cluster.host_of = [](NodeId node) { return std::to_string(node % 6); };
  for (NodeId node = 0; node < 12; ++node) cluster.start(node);
  for (NodeId node = 0; node < 12; ++node) cluster.fill(node, 3);
  ASSERT_TRUE(is_spread(cluster, 6));
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 2);
  cluster.crash_together({0, 6});
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_TRUE(is_spread(cluster, 6));
  cluster.crash_together({1, 7, 2, 8});
  EXPECT_TRUE(cluster.read_back(3));
}

// As release 0.5.0 could leave them.
TEST(Placement, CopiesOnOneMachineCountOnceAndMoveApart) {
  TestCluster cluster(6);
  cluster.saved = {cluster.write_segment(0, 100)};
  cluster.commit(cluster.saved[0].object());
  const auto nodes = cluster.nodes_of(cluster.saved[0].address.volume);
  cluster.host_of = [&](NodeId node) { return std::to_string(node == nodes[1] ? nodes[0] : node); };
  const auto restart = [&] {
    cluster.crash_together(cluster.running());
    for (NodeId node = 0; node < 6; ++node) cluster.start(node);
  };
  restart();
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 1);
  cluster.options.rebalance_pause = 100ms;
  restart();
  EXPECT_TRUE(eventually([&] { return cluster.status()["redundancy"]["tolerates"] == 2; }));
}

TEST(Placement, TheCatalogDoesNotGrowWithBatches) {
  TestCluster cluster(5);
  cluster.fill(0, 150);
  size_t bytes = 0;
  for (const auto& entry : cluster.kv.list().entries) {
    if (entry.key.starts_with(kVolumePrefix)) bytes += entry.key.size() + entry.value.size();
  }
  EXPECT_LT(bytes, 1000U);
}

TEST(RepairPlan, OneLostNodeIsSharedOutOnceAndTheMostEndangeredComeFirst) {
  Roster roster = all_up(50);
  roster.nodes[0].up = roster.nodes[1].up = false;
  VolumeList volumes;
  for (uint64_t id = 1; id <= 500; ++id) volumes.emplace_back(id, copies_on({0, id % 2 ? 1U : 2U, 3}));
  const Clock::time_point now = Clock::time_point() + 1min;
  size_t jobs = 0;
  for (NodeId node = 4; node < 50; ++node) {
    const std::vector<Job> plan = RepairPlanner(node, 20s).plan(roster, volumes, now);
    EXPECT_LT(plan.size(), 25U);
    EXPECT_TRUE(std::ranges::is_partitioned(plan, [](const Job& job) { return job.volume % 2 == 1; }));
    jobs += plan.size();
  }
  EXPECT_EQ(jobs + RepairPlanner(2, 20s).plan(roster, volumes, now).size(), volumes.size());
}

TEST(RepairPlan, WaitsForANodeToReturnAndThenForTheFirstChoice) {
  Roster roster = all_up(5);
  roster.nodes[0].up = false;
  const VolumeList volumes = {{8, copies_on({0, 1, 2})}};
  const bool three_leads = precedence(roster, 8, *volumes[0].second, 0, 3, 1).has_value();
  RepairPlanner first(three_leads ? 3 : 4, 20s);
  RepairPlanner second(three_leads ? 4 : 3, 20s);
  const Clock::time_point down;
  EXPECT_TRUE(first.plan(roster, volumes, down + 19s).empty());
  EXPECT_EQ(first.plan(roster, volumes, down + 21s).size(), 1U);
  EXPECT_TRUE(second.plan(roster, volumes, down + 21s).empty());
  EXPECT_EQ(second.plan(roster, volumes, down + 30s).size(), 1U);
}

TEST(RepairPlan, ANodeInTheWrongRackLeavesABusyOneTime) {
  Roster roster = all_up(5);
  roster.nodes[0].up = false;
  roster.nodes[1].rack = roster.nodes[4].rack = "shared";
  const VolumeList volumes = {{8, copies_on({0, 1, 2})}};
  RepairPlanner planner(4, 0s);
  const Clock::time_point down;
  EXPECT_TRUE(planner.plan(roster, volumes, down).empty());
  EXPECT_TRUE(planner.plan(roster, volumes, down + 1min).empty());
  EXPECT_EQ(planner.plan(roster, volumes, down + 1h).size(), 1U);
}

// The others may all lack the room.
TEST(RepairPlan, EveryNodeHasATurnInTheEnd) {
  Roster roster = all_up(30);
  roster.nodes[0].up = false;
  const VolumeList volumes = {{8, copies_on({0, 1, 2})}};
  for (NodeId node = 3; node < 30; ++node) {
    RepairPlanner planner(node, 0s);
    planner.plan(roster, volumes, Clock::time_point());
    EXPECT_EQ(planner.plan(roster, volumes, Clock::time_point(1min)).size(), 1U) << node;
  }
}

TEST(RepairPlan, AHolderRefillsALargeSlotThatNoHeirHasTaken) {
  const Roster roster = all_up(5);
  const auto volume = std::make_shared<Volume>(*copies_on({0, 1, 2}));
  volume->set_slot_bytes(1 << 30);
  Slot& slot = *volume->mutable_slots(0);
  *slot.mutable_missing() = set_of({0});
  RepairPlanner planner(0, 20s);
  const auto jobs_at = [&](Duration time) {
    return planner.plan(roster, {{8, volume}}, Clock::time_point(time)).size();
  };
  EXPECT_EQ(jobs_at(0s), 0U);
  // Heirs that claim it and fail don't put that off.
  size_t jobs = 0;
  for (int second = 1; second < 30; second += 2) {
    slot.set_heir(3);
    EXPECT_EQ(jobs_at(second * 1s), 0U);
    slot.clear_heir();
    jobs += jobs_at((second + 1) * 1s);
  }
  EXPECT_GT(jobs, 0U);
}

// Node N of the first 20 shares a volume with nodes 20 and 21.
class Brake : public testing::Test {
 protected:
  Brake() {
    for (NodeId node = 0; node < 20; ++node) volumes.emplace_back(node, copies_on({node, 20, 21}));
  }
  void go_down(NodeId first, NodeId end, Duration at) {
    for (NodeId node = first; node < end; ++node) roster.nodes[node] = {.down_since = Clock::time_point(at)};
  }
  void fill_racks_of(NodeId size) {
    for (auto& [node, state] : roster.nodes) state.rack = std::to_string(node / size);
  }
  // The nodes whose slots are being taken over.
  std::set<NodeId> replaced(Duration at) const {
    std::set<NodeId> holders;
    for (const auto& [node, state] : roster.nodes) {
      if (!state.up) continue;
      for (const Job& job : RepairPlanner(node, 20s).plan(roster, volumes, Clock::time_point(at)))
        holders.insert(job.holder);
    }
    return holders;
  }

  Roster roster = all_up(40);
  VolumeList volumes;
};

TEST_F(Brake, LetsATenthOfTheNodesBeRepairedAtOnceAndMoreAfterFiveMinutes) {
  go_down(0, 4, 0s);
  EXPECT_EQ(replaced(20s).size(), 4U);
  go_down(4, 15, 10s);
  EXPECT_EQ(replaced(299s).size(), 0U);
  EXPECT_EQ(replaced(310s).size(), 15U);
}

TEST_F(Brake, HoldsForTheLongestDelayThatTheSettingsAllow) {
  go_down(0, 15, 0s);
  RepairPlanner planner(30, 1'000'000'000s);
  planner.plan(roster, volumes, Clock::time_point(1s));
  EXPECT_EQ(planner.awaited().size(), 15U);
}

TEST_F(Brake, HoldsUpNoFailureBeforeOrAfterTheCrowd) {
  go_down(0, 2, 0s);
  go_down(2, 15, 25s);
  EXPECT_EQ(replaced(60s), (std::set<NodeId>{0, 1}));
  for (NodeId node = 0; node < 14; ++node) roster.nodes[node].up = true;
  EXPECT_EQ(replaced(60s), std::set<NodeId>{14});
}

TEST_F(Brake, GivesTheLastOfACrowdTheirDelayAgain) {
  for (const bool seemed_down : {false, true}) {
    go_down(0, 15, 0s);
    roster.nodes[30].up = !seemed_down;
    RepairPlanner planner(30, 1min);
    const auto jobs_at = [&](Duration at) {
      return planner.plan(roster, volumes, Clock::time_point(at)).size();
    };
    EXPECT_EQ(jobs_at(100s), 0U);
    for (NodeId node = 4; node < 40; ++node) roster.nodes[node] = {.up = true, .unwritable = node != 30};
    EXPECT_EQ(jobs_at(101s), 0U);
    EXPECT_EQ(jobs_at(160s), 0U);
    EXPECT_EQ(jobs_at(161s), 4U);
  }
}

TEST_F(Brake, AddsNoDelayOnceTheTimeOfACrowdIsUp) {
  for (auto& [node, state] : roster.nodes) state.unwritable = node != 30;
  go_down(0, 15, 0s);
  RepairPlanner planner(30, 20s);
  EXPECT_EQ(planner.plan(roster, volumes, Clock::time_point(299s)).size(), 0U);
  EXPECT_EQ(planner.plan(roster, volumes, Clock::time_point(300s)).size(), 15U);
}

TEST_F(Brake, TakesARackAndOneMoreNodeForNoCrowd) {
  go_down(0, 5, 0s);
  fill_racks_of(4);
  EXPECT_EQ(replaced(20s).size(), 5U);
}

TEST_F(Brake, AwaitsALargeRackButNoNodeBesideIt) {
  go_down(0, 11, 0s);
  fill_racks_of(10);
  EXPECT_EQ(replaced(20s), std::set<NodeId>{10});
}

TEST_F(Brake, AwaitsSeveralRacks) {
  go_down(0, 12, 0s);
  fill_racks_of(4);
  EXPECT_EQ(replaced(299s).size(), 0U);
}

TEST_F(Brake, DoesNotCountNodesWhoseDataIsAlreadyRebuilt) {
  go_down(30, 40, 0s);
  go_down(0, 2, 0s);
  EXPECT_EQ(replaced(20s).size(), 2U);
}

TEST(HedgeBudget, PaysForLateCallsWithinItsShareAndForHopelessOnesAlways) {
  HedgeBudget budget;
  constexpr size_t kBytes = 1 << 20;
  for (int i = 0; i < 200; ++i) budget.earn(kBytes);
  EXPECT_FALSE(budget.grant(15ms, 20ms, kBytes));
  const auto granted = [&](Duration waited) {
    int count = 0;
    while (count < 100 && budget.grant(waited, 20ms, kBytes)) ++count;
    return count;
  };
  EXPECT_EQ(granted(30ms), 3);  // Just under 2% of 200.
  EXPECT_EQ(granted(100ms), 8);
  EXPECT_TRUE(budget.grant(1s, 20ms, kBytes));
}

}  // namespace
}  // namespace corrow::cluster
