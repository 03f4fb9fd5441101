#include "membership/upgrade.h"
#include "test_cluster.h"

namespace corrow::cluster {
namespace {

// Counts the times that any node is marked down.
struct Downs {
  explicit Downs(Catalog& catalog)
      : subscription(catalog.subscribe(std::string(kAlivePrefix), [this, &catalog](const std::string& key) {
          count += !catalog.view().find(key);
        })) {}

  std::atomic<int> count = 0;
  std::shared_ptr<void> subscription;
};

void outlast_patience(const TestCluster& cluster) {
  std::this_thread::sleep_for(2 * cluster.options.down_after);
}

class LivenessCosts : public testing::TestWithParam<NodeId> {};
INSTANTIATE_TEST_SUITE_P(Sizes, LivenessCosts, testing::Values(8, 32));

TEST_P(LivenessCosts, NothingAtRestOneCommitAFailureAndTwoAStart) {
  TestCluster cluster(GetParam());
  const auto reads = [&] {
    size_t all = 0;
    for (const NodeId node : cluster.running()) all += cluster[node].kv.reads();
    return all;
  };
  const Kv::Revision before = cluster.kv.revision();
  std::this_thread::sleep_for(500ms);  // For each node's first upkeep.
  const size_t reads_before = reads();
  outlast_patience(cluster);
  EXPECT_EQ(reads(), reads_before);
  EXPECT_EQ(cluster.kv.revision(), before);

  cluster.crash(5);
  ASSERT_TRUE(eventually([&] { return cluster.is_down(5); }));
  EXPECT_EQ(cluster.kv.revision(), before + 1);
  cluster.start(5);
  EXPECT_FALSE(cluster.is_down(5));
  EXPECT_EQ(cluster.kv.revision(), before + 3);
}

TEST(Liveness, NodesThatCannotReachTheCatalogStayUp) {
  TestCluster cluster(5);
  const Downs downs(cluster.catalog);
  for (const NodeId node : {1, 2, 3, 4}) cluster[node].kv.cut(true);
  outlast_patience(cluster);
  EXPECT_EQ(downs.count, 0);
}

TEST(Liveness, ANodeThatReachesOnlyTheCatalogIsDownUntilThatEnds) {
  TestCluster cluster(5);
  const Downs downs(cluster.catalog);
  cluster.network.isolate(1, true);
  ASSERT_TRUE(eventually([&] { return cluster.is_down(1); }));
  outlast_patience(cluster);
  EXPECT_TRUE(cluster.is_down(1));
  cluster.network.isolate(1, false);
  EXPECT_TRUE(eventually([&] { return !cluster.is_down(1); }));
  EXPECT_EQ(downs.count, 1);
}

// Node 0 starts again as the only voter, and the others are long in going down.
class Restart : public testing::Test {
 protected:
  Restart() {
    cluster_.options.down_after = 1h;
    for (NodeId node = 0; node < 20; ++node) cluster_.start(node);
    cluster_.crash(0);
  }
  int64_t up_after_start(const std::vector<NodeId>& voters = {0}) {
    StorageOptions options = cluster_.options_of(0);
    options.voters = [voters] { return voters; };
    const TestCluster::Process first(cluster_.kv, cluster_.network, options, cluster_.disks[0]);
    return std::ranges::count_if(first.storage.status()["nodes"],
                                 [](const Json& node) { return node["state"] == "up"; });
  }
  TestCluster cluster_{0};
};

TEST_F(Restart, AfterAPowerCutNoOtherNodeIsUp) {
  cluster_.crash_together(cluster_.running());
  const Kv::Revision before = cluster_.kv.revision();
  EXPECT_EQ(up_after_start(), 1);
  EXPECT_EQ(cluster_.kv.revision(), before + 3);
}

TEST_F(Restart, OneSurvivorShowsThatItWasNone) {
  for (NodeId node = 1; node < 19; ++node) cluster_.network.isolate(node, true);
  EXPECT_EQ(up_after_start(), 20);
}

TEST_F(Restart, ANodeThatStartsCutOffMarksNobodyDown) {
  cluster_.network.isolate(0, true);
  EXPECT_EQ(up_after_start({0, 1, 2}), 20);
}

}  // namespace
}  // namespace corrow::cluster
