#include "test_cluster.h"

namespace corrow::cluster {
namespace {

class Fence : public testing::Test {
 protected:
  void replace_disk(NodeId node) {
    cluster.destroy(node);
    cluster.start(node);
  }
  // Not the first of its volume, since an empty volume is sealed as soon as a holder is down.
  ObjectId write_late() {
    cluster.fill(0, 5);
    return cluster.write_segment(0, 100).object();
  }

  TestCluster cluster{5};
};

TEST_F(Fence, KeepsOutWhatAnyHolderMayHaveLostWithoutASeal) {
  for (int slot = 0; slot < 3; ++slot) {
    const ObjectId late = write_late();
    replace_disk(cluster.nodes_of(late.volume)[slot]);
    EXPECT_FALSE(cluster.volume(late.volume)->sealed());
    EXPECT_EQ(cluster.commit(late), Commit::kSealed);
    ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  }
  EXPECT_TRUE(cluster.read_back(1));
}

TEST_F(Fence, StopsACommitThatWasOnItsWay) {
  struct SlowLink : KvLink {
    using KvLink::KvLink;
    std::optional<Revision> commit(const std::vector<Guard>& guards,
                                   const std::vector<Change>& changes) override {
      std::exchange(meanwhile, [] {})();
      return KvLink::commit(guards, changes);
    }
    std::function<void()> meanwhile;
  };
  // The old disk has all that is committed, so its node has no loss to enter in the volume.
  cluster.fill(0, 5);
  const auto old_disk = cluster.disks[1].image();
  ObjectId late;
  do late = cluster.write_segment(0, 100).object();
  while (!cluster.holds(1, late));

  SlowLink link(cluster.kv);
  link.meanwhile = [&] {
    cluster.crash(1);
    cluster.disks[1].restore(old_disk);
    cluster.start(1);
  };
  Commit outcome{};
  Catalog(link).transact([&](Transaction& transaction) { outcome = commit_object(transaction, late); });
  EXPECT_EQ(outcome, Commit::kSealed);
}

TEST_F(Fence, SendsTheWriterToOtherVolumes) {
  cluster.fill(0, 5);
  cluster.crash(1);
  cluster.start(1);
  const auto before = cluster.extents(1);
  cluster.fill(0, 5);
  for (const auto& [path, size] : before) EXPECT_EQ(cluster.extents(1).at(path), size);
}

TEST_F(Fence, IsASealForAVolumeOfAnEarlierRelease) {
  const ObjectId late = write_late();
  edit_volumes(cluster.catalog, {&late.volume, 1}, [](uint64_t, Volume& volume) {
    volume.clear_fence();
    return true;
  });
  replace_disk(cluster.nodes_of(late.volume)[0]);
  EXPECT_TRUE(cluster.volume(late.volume)->sealed());
  EXPECT_EQ(cluster.commit(late), Commit::kSealed);
}

TEST_F(Fence, AnHeirThatHasStartedAgainGivesUpItsClaim) {
  const uint64_t id = write_late().volume;
  NodeId heir = 0;
  while (std::ranges::contains(cluster.nodes_of(id), heir)) ++heir;
  cluster.crash(heir);
  edit_volumes(cluster.catalog, {&id, 1}, [&](uint64_t, Volume& volume) {
    volume.set_sealed(true);
    volume.mutable_slots(0)->set_heir(heir);
    return true;
  });
  cluster.start(heir);
  EXPECT_TRUE(eventually([&] { return !cluster.volume(id)->slots(0).has_heir(); }));
}

}  // namespace
}  // namespace corrow::cluster
