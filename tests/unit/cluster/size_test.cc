// What each node costs the catalog must not grow with the cluster. So both sizes have the same limits.

#include <iostream>

#include "test_cluster.h"

namespace corrow::cluster {
namespace {

class Size : public testing::TestWithParam<NodeId> {
 protected:
  static StorageOptions options(Duration rebalance_pause = 1h) {
    StorageOptions options = TestCluster::quiet();
    options.down_after = 1h;
    options.repair_delay = 0s;
    options.rebalance_pause = rebalance_pause;
    return options;
  }

  static void load(TestCluster& cluster, NodeId via, size_t segments) {
    std::vector<ObjectId> objects;
    while (objects.size() < segments)
      objects.push_back(cluster.write_segment(via, 100, {.urgent = false}).object());
    cluster.catalog.sync();
    cluster.catalog.transact([&](Transaction& transaction) {
      for (const ObjectId object : objects) EXPECT_NE(commit_object(transaction, object), Commit::kSealed);
    });
    cluster.sync();
  }

  // The segments that each node holds.
  static std::vector<size_t> shares(TestCluster& cluster) {
    std::vector<size_t> found(cluster.running().size());
    cluster.catalog.sync();
    all_volumes(cluster.catalog.view())([&](uint64_t, const VolumePtr& volume) {
      const size_t segments = numbers_in(volume->committed()).size();
      for (const Slot& slot : volume->slots()) found[slot.node()] += segments;
    });
    return found;
  }

  static bool are_measured(TestCluster& cluster) {
    bool all = true;
    all_volumes(cluster.catalog.view())(
        [&](uint64_t, const VolumePtr& volume) { all &= volume->slot_bytes() > 0; });
    return all;
  }

  const NodeId nodes = GetParam();
};

struct Cost {
  int64_t commits;
  int64_t keys;
};

Cost cost_of(TestCluster& cluster, const std::function<void()>& act) {
  cluster.catalog.sync();
  const Kv::Revision before = cluster.kv.revision();
  std::atomic<int64_t> keys = 0;
  const auto watch = cluster.catalog.subscribe("", [&](const std::string&) { ++keys; });
  act();
  cluster.catalog.sync();
  return {cluster.kv.revision() - before, keys};
}

TEST_P(Size, LeavesTheCostOfALoadAFailureAndAStartAlone) {
  TestCluster cluster(nodes, options());
  for (NodeId node = 0; node < nodes; ++node) load(cluster, node, 100);
  const size_t volumes = cluster.status()["redundancy"]["volumes"];
  EXPECT_LT(volumes, 15 * nodes);
  const std::vector<size_t> held = shares(cluster);
  EXPECT_LT(std::ranges::max(held), 500U);
  ASSERT_TRUE(eventually([&] { return are_measured(cluster); }));

  const Cost failure = cost_of(cluster, [&] {
    cluster.crash(3);
    cluster.catalog.transact([](Transaction& transaction) { transaction.erase(alive_key(3)); });
    EXPECT_TRUE(eventually([&] { return cluster.healed(); }));
  });
  EXPECT_LT(failure.keys, 2 * 4 * 15);  // A claim and a swap for each of its slots.
  const auto heirs = std::ranges::count_if(
      cluster.running(), [&](NodeId node) { return cluster[node].counters["repair_bytes_written"] > 0; });
  EXPECT_GT(heirs, nodes / 3);

  cluster.options.repair_delay = 1h;
  cluster.crash_together(cluster.running());
  const Cost starts = cost_of(cluster, [&] {
    for (NodeId node = 0; node < nodes; ++node) cluster.start(node);
  });
  EXPECT_LE(starts.commits, 2 * nodes);  // It enrols, and comes up.
  EXPECT_LE(starts.keys, 2 * nodes);
  std::cout << std::format(
      "{} volumes; held {} to {}; a failure changes {} keys, with {} heirs; all starts {}\n", volumes,
      std::ranges::min(held), std::ranges::max(held), failure.keys, heirs, starts.keys);
}

TEST_P(Size, HasEachNodeRecordItsVolumesSizesInOneCommit) {
  TestCluster cluster(nodes, options());
  for (NodeId node = 0; node < nodes; ++node) load(cluster, node, 30);
  cluster.options.repair_delay = 1h;  // Or the first nodes to start would repair the last ones.
  cluster.crash_together(cluster.running());
  std::vector<uint64_t> ids;
  all_volumes(cluster.catalog.view())([&](uint64_t id, const VolumePtr&) { ids.push_back(id); });
  edit_volumes(cluster.catalog, ids, [](uint64_t, Volume& volume) {
    volume.clear_slot_bytes();
    return true;
  });
  std::set<Kv::Revision> commits;
  {
    const auto watch = cluster.catalog.subscribe(std::string(kVolumePrefix), [&](const std::string& key) {
      commits.insert(cluster.catalog.view().find(key)->changed());
    });
    for (NodeId node = 0; node < nodes; ++node) cluster.start(node);
    ASSERT_TRUE(eventually([&] { return are_measured(cluster); }));
  }
  EXPECT_GT(ids.size(), 4 * nodes);
  EXPECT_LE(commits.size(), 2 * nodes);
}

TEST_P(Size, LetsOneWriterUseAllNodesAlike) {
  TestCluster cluster(nodes, options());
  load(cluster, 0, 10 * nodes);
  const std::vector<size_t> first = shares(cluster);
  for (const size_t held : first) EXPECT_NEAR(held, 40, 10);
  // The volumes of the first don't confine the next.
  load(cluster, 1, 10 * nodes);
  for (const auto [before, held] : std::views::zip(first, shares(cluster)))
    EXPECT_NEAR(held - before, 40, 20);
}

TEST_P(Size, LetsEachWriterKeepACopyWhenAllLoad) {
  constexpr NodeId kRounds = 6;
  TestCluster cluster(nodes, options());
  size_t own = 0;
  for (NodeId turn = 0; turn < kRounds * nodes; ++turn) {
    const ObjectId object = cluster.write_segment(turn % nodes, 100, {.urgent = false}).object();
    cluster.catalog.sync();
    cluster.catalog.transact([&](Transaction& transaction) { commit_object(transaction, object); });
    cluster.sync();
    own += slot_of(*find_volume(cluster.catalog.view(), object.volume), turn % nodes).has_value();
  }
  EXPECT_GE(own, (kRounds - 2) * nodes);
  for (const size_t held : shares(cluster)) EXPECT_NEAR(held, 4 * kRounds, 2 * kRounds);
}

// It takes hundreds of moves, so under a sanitizer only a standstill is a failure.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr Duration kTimeToRebalance = 1h;
#else
constexpr Duration kTimeToRebalance = 60s;
#endif

TEST_P(Size, GivesNewNodesAnEvenShareWhenItDoubles) {
  TestCluster cluster(nodes / 2, options());
  for (NodeId node = 0; node < nodes / 2; ++node) load(cluster, node, 100);
  ASSERT_TRUE(eventually([&] { return are_measured(cluster); }));
  cluster.options = options(100ms);
  for (NodeId node = nodes / 2; node < nodes; ++node) cluster.start(node);
  const auto share_of_new = [&](std::span<const size_t> all) {
    return std::ranges::fold_left(all.subspan(nodes / 2), 0.0, std::plus()) /
           std::ranges::fold_left(all, 0.0, std::plus());
  };
  std::vector<size_t> now = shares(cluster);
  const auto is_even = [&] { return share_of_new(now) > 0.475; };
  const auto progress = [&] { return share_of_new(now); };
  const auto deadline = Clock::now() + kTimeToRebalance;
  while (!is_even()) {
    ASSERT_TRUE(Clock::now() < deadline) << progress();
    const double before = progress();
    ASSERT_TRUE(eventually([&] {
      now = shares(cluster);
      return is_even() || progress() > before;
    })) << progress();
  }
}

INSTANTIATE_TEST_SUITE_P(Cluster, Size, testing::Values(24, 48), testing::PrintToStringParamName());

}  // namespace
}  // namespace corrow::cluster
