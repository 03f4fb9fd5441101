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
  ASSERT_TRUE(eventually([&] { return cluster.replaced.load() == 1U; }));
  std::this_thread::sleep_for(2s);  // For the repair that it would start, since it has all that is missing.
  EXPECT_EQ(changes, 0);
  EXPECT_EQ(cluster.status()["redundancy"]["degraded_volumes"], degraded);
  const auto edit = [](Transaction& transaction) { transaction.put("any/key", Mark()); };
  EXPECT_EQ(fault_of([&] { cluster[1].catalog.transact(edit); }), Fault::kRetry);
}

TEST(Fencing, AProcessThatHasNotYetHeardOfItsSuccessorCannotEdit) {
  // Its commits arrive, but it hears nothing.
  struct DeafLink : KvLink {
    using KvLink::KvLink;
    void watch(Revision after, const std::stop_token& stop,
               const std::function<void(Revision, std::vector<Change>)>& deliver) override {
      KvLink::watch(after, stop, [&](Revision revision, std::vector<Change> changes) {
        if (deaf) fail(Fault::kRetry, "the watch is behind");
        deliver(revision, std::move(changes));
      });
    }
    std::optional<Revision> commit(const std::vector<Guard>& guards,
                                   const std::vector<Change>& changes) override {
      const std::optional<Revision> revision = KvLink::commit(guards, changes);
      if (!revision) deaf = false;
      return revision;
    }
    std::atomic<bool> deaf = false;
  };
  TestCluster cluster(0);
  cluster.start(0);
  DeafLink link(cluster.kv);
  TestCluster::Process old(link, cluster.network, cluster.options_of(1), cluster.disks[1]);
  link.deaf = true;
  const Successor successor(cluster, 1);
  const auto edit = [](Transaction& transaction) { transaction.put("any/key", Mark()); };
  EXPECT_EQ(fault_of([&] { old.catalog.transact(edit); }), Fault::kRetry);
  cluster.catalog.sync();
  EXPECT_EQ(cluster.catalog.view().find("any/key"), nullptr);
}

TEST(Fencing, AReplacedMachineThatBootsAgainLeavesItsSuccessorAlone) {
  StorageOptions options = TestCluster::quiet();
  options.down_after = 1h;
  TestCluster cluster(5, options);
  // It can call others, but their calls to node 1 lead to the successor.
  const auto transport = cluster.network.attach(99);
  Peers peers(1, *transport);
  Catalog catalog(cluster.kv);
  MemoryFileSystem disk;
  Directory directory;
  Counters counters;
  const std::string why =
      refusal([&] { Storage(cluster.options_of(1), disk, catalog, peers, directory, counters); });
  EXPECT_TRUE(why.contains("another process answers as node 1")) << why;
  cluster.fill(1, 1);
}

// It can call others, but their calls to its node lead nowhere.
struct OldMachine {
  explicit OldMachine(TestCluster& cluster) : cluster(cluster) {}
  ~OldMachine() { peers.close(); }
  void boot(NodeId node) {
    storage.emplace(cluster.options_of(node), disk, catalog, peers, directory, counters);
  }

  static constexpr NodeId kAddress = 99;
  TestCluster& cluster;
  std::unique_ptr<Transport> transport = cluster.network.attach(kAddress);
  Peers peers{1, *transport};
  Catalog catalog{cluster.kv};
  MemoryFileSystem disk;
  Directory directory;
  Counters counters;
  std::optional<Storage> storage;
};

class DeadSuccessor : public testing::Test {
 protected:
  DeadSuccessor() {
    cluster_.crash(1);
    EXPECT_TRUE(eventually([&] { return cluster_.is_down(1); }));
  }
  TestCluster cluster_{5};
};

TEST_F(DeadSuccessor, DoesNotLetAReplacedMachineTakeTheNodeBack) {
  OldMachine old(cluster_);
  EXPECT_EQ(fault_of([&] { old.boot(1); }), Fault::kRetry);
  EXPECT_TRUE(cluster_.is_down(1));
}

TEST_F(DeadSuccessor, StaysDownIfAReplacedMachineBootsWhileNoNodeCanTell) {
  OldMachine old(cluster_);
  cluster_.network.isolate(OldMachine::kAddress, true);
  old.boot(1);
  cluster_.network.isolate(OldMachine::kAddress, false);
  EXPECT_TRUE(eventually([&] { return cluster_.is_down(1); }));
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
