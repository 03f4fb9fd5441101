#include "test_cluster.h"

namespace corrow::cluster {
namespace {

// A second machine that is given a node's id, and an empty disk. No other node reaches it, so it can't mend
// what it lacks, and their calls still lead to the first.
struct Successor {
  Successor(TestCluster& cluster, NodeId node)
      : process(cluster.kv, network, cluster.options_of(node), disk) {}

  LossyNetwork network;
  MemoryFileSystem disk;
  TestCluster::Process process;
};

TEST(Fencing, AReplacedProcessThatReturnsStopsAndChangesNothing) {
  TestCluster cluster(5);
  cluster.fill(0, 5);
  cluster[1].kv.cut(true);
  const Successor successor(cluster, 1);
  const Json degraded = cluster.status()["redundancy"]["degraded_volumes"];
  ASSERT_GT(degraded, 0);
  std::atomic<int> changes = 0;
  const auto watch = cluster.catalog.subscribe(alive_key(1), [&](const std::string& key) {
    const CatalogView view = cluster.catalog.view();
    const auto beat = view.get<Heartbeat>(key);
    changes += beat && beat->incarnation() != view.get<Member>(member_key(1))->incarnation();
  });

  cluster[1].kv.cut(false);
  std::this_thread::sleep_for(3s);
  EXPECT_EQ(changes, 0);
  EXPECT_EQ(cluster.status()["redundancy"]["degraded_volumes"], degraded);
  // STOPS
  const auto edit = [](Transaction& transaction) { transaction.put("any/key", Mark()); };
  EXPECT_EQ(fault_of([&] { cluster[1].catalog.transact(edit); }), Fault::kRetry);
}

TEST(Fencing, AWriteThatReachesAReplacedProcessIsNotCountedAsACopy) {
  TestCluster cluster(5);
  cluster[1].kv.cut(true);
  const Successor successor(cluster, 1);
  cluster.sync();
  cluster.fill(0, 10);
  for (const Saved& one : cluster.saved)
    EXPECT_FALSE(std::ranges::contains(cluster.nodes_of(one.address.volume), 1));
}

}  // namespace
}  // namespace corrow::cluster
