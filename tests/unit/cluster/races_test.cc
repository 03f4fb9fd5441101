#include "base/plain.h"
#include "test_cluster.h"
#include "volumes/holder.h"

namespace corrow::cluster {
namespace {

StorageOptions short_grace() {
  StorageOptions options = TestCluster::quiet();
  options.sweep_grace = 500ms;
  return options;
}

TEST(Races, AWriterThatPausedPastASweepCannotCommit) {
  TestCluster cluster(5, short_grace());
  cluster.fill(0, 5);
  const ObjectId late = cluster.write_pack(0, 3, 100)[0].object();
  ASSERT_TRUE(eventually([&] { return cluster.copies_of(late) < 3; }));
  EXPECT_EQ(cluster.commit(late), Commit::kSealed);
  ASSERT_TRUE(eventually([&] { return cluster.copies_of(late) == 0; }));
  for (const Saved& one : cluster.saved) EXPECT_EQ(cluster.copies_of(one.object()), 3);
}

TEST(Races, AFragmentWhosePartsKeepComingIsNotTakenForAbandoned) {
  constexpr uint32_t kPart = FragmentFile::kBlock;
  StorageOptions options = TestCluster::quiet();
  options.sweep_grace = 3s;
  TestCluster cluster(5, options);
  auto last_sent = Clock::now();
  const ObjectId before = cluster.write_segment(0, 100).object();
  cluster.commit(before);
  const NodeId holder = cluster.nodes_of(before.volume)[0];

  PutHeader header{{before.volume, before.number + 1}, 100 * kPart};
  for (const auto end = Clock::now() + 2 * options.sweep_grace; Clock::now() < end; header.offset += kPart) {
    const auto previous = std::exchange(last_sent, Clock::now());
    const Bytes put = Bytes(bytes_of(std::span(&header, 1))) + random_bytes(kPart);
    const bool is_taken = cluster[holder].peers.start_call(holder, kPutMethod, put, 30s).get().has_value();
    std::this_thread::sleep_for(100ms);
    const VolumePtr volume = cluster.volume(before.volume);
    if (Clock::now() - previous > options.sweep_grace / 2) GTEST_SKIP() << "this writer was held up itself";
    ASSERT_TRUE(is_taken);
    ASSERT_FALSE(volume->sealed());
  }
  EXPECT_TRUE(eventually([&] { return cluster.volume(before.volume)->sealed(); }));
}

TEST(Races, AWriterThatPausedPastARepairCannotCommit) {
  StorageOptions options = TestCluster::quiet();
  options.repair_delay = 0s;
  TestCluster cluster(5, options);
  cluster.fill(0, 1);
  const ObjectId late = cluster.write_pack(0, 3, 100)[0].object();
  ASSERT_EQ(late.volume, cluster.saved.back().address.volume);
  cluster.destroy(cluster.nodes_of(late.volume)[0]);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_EQ(cluster.commit(late), Commit::kSealed);
}

// The first object of a volume, so nothing in that is live.
TEST(Races, AWriterThatPausedWhileAHolderWasDrainedCannotCommit) {
  TestCluster cluster(6);
  const ObjectId late = cluster.write_segment(0, 100).object();
  const NodeId holder = cluster.nodes_of(late.volume)[0];
  act(cluster, "drain", {{"node", holder}});
  ASSERT_TRUE(eventually([&] { return cluster.status()["nodes"][holder]["volumes"] == 0; }));
  EXPECT_EQ(cluster.commit(late), Commit::kSealed);
}

TEST(Races, AWriterThatPausedWhileItsHoldersWereDestroyedCannotCommit) {
  for (const size_t count : {1, 3}) {
    TestCluster cluster(6);
    const ObjectId late = cluster.write_pack(0, 3, 100)[0].object();
    for (const NodeId holder : cluster.nodes_of(late.volume) | std::views::take(count))
      cluster.destroy(holder);
    ASSERT_TRUE(eventually([&] {
      EXPECT_GE(cluster.status()["redundancy"]["tolerates"], 0);
      return cluster.healed();
    }));
    EXPECT_EQ(cluster.commit(late), Commit::kSealed);
  }
}

TEST(Races, AWriteCannotBeCommittedOnceAHolderHasRestarted) {
  TestCluster cluster(5);
  const ObjectId late = cluster.write_segment(0, 100).object();
  const NodeId holder = cluster.nodes_of(late.volume)[0];
  cluster.destroy(holder);
  cluster.start(holder);
  EXPECT_EQ(cluster.commit(late), Commit::kSealed);
}

TEST(Races, ACommitThatLandedIsRecognisedEvenAfterItsReleaseOrASeal) {
  TestCluster cluster(5);
  const ObjectId object = cluster.write_segment(0, 100).object();
  EXPECT_EQ(cluster.commit(object), Commit::kDone);
  EXPECT_EQ(cluster.commit(object), Commit::kAlready);
  cluster.release(object);
  const NodeId holder = cluster.nodes_of(object.volume)[0];
  cluster.crash(holder);
  cluster.start(holder);
  EXPECT_EQ(cluster.commit(object), Commit::kAlready);
  EXPECT_FALSE(has_live_objects(*cluster.volume(object.volume)));
}

TEST(Races, AReleasedObjectIsReadableDuringTheGrace) {
  TestCluster cluster(5);
  cluster.fill(0, 1);
  cluster.release(cluster.saved[0].object());
  cluster.sync();
  EXPECT_TRUE(cluster.read_back(1));
}

TEST(Races, AfterTheGraceAReleasedObjectAndItsVolumeGoAndAReadSaysRetry) {
  TestCluster cluster(5, short_grace());
  cluster.fill(0, 1);
  Saved segment = cluster.saved[0];
  cluster.release(segment.object());
  ASSERT_TRUE(eventually([&] { return !cluster.volume(segment.address.volume); }));
  ASSERT_TRUE(eventually([&] { return cluster.total("index_bytes_stored") == 0; }));
  EXPECT_EQ(cluster.copies_of(segment.object()), 0);
  EXPECT_EQ(fault_of([&] { cluster[0].storage.reader().read(segment.address, segment.bytes); }),
            Fault::kRetry);
}

// The catalog may be lost, and its backup may need the object.
TEST(Races, ANodeWithoutTheCatalogKeepsEvenAReleasedObject) {
  StorageOptions options = TestCluster::quiet();
  options.down_after = 1h;
  options.sweep_grace = 2s;
  TestCluster cluster(5, options);
  cluster.fill(0, 1);
  const ObjectId object = cluster.saved[0].object();
  const NodeId holder = cluster.nodes_of(object.volume)[0];
  cluster.release(object);
  cluster.sync();
  cluster[holder].kv.cut(true);
  ASSERT_TRUE(eventually([&] { return cluster.copies_of(object) <= 1; }));
  std::this_thread::sleep_for(options.sweep_grace);
  EXPECT_EQ(cluster.copies_of(object), 1);
  cluster[holder].kv.cut(false);
  EXPECT_TRUE(eventually([&] { return cluster.copies_of(object) == 0; }));
}

TEST(Races, ANodeWhoseCatalogLagsSweepsNothingThatWasCommittedMeanwhile) {
  StorageOptions options = short_grace();
  options.down_after = 1h;
  TestCluster cluster(5, options);
  cluster.fill(0, 2);
  cluster.sync();
  cluster[1].kv.cut(true);
  cluster.fill(0, 10);
  std::this_thread::sleep_for(3 * options.sweep_grace);
  cluster[1].kv.cut(false);
  for (const Saved& one : cluster.saved) EXPECT_EQ(cluster.copies_of(one.object()), 3);
}

TEST(Races, AReplacedNodeThatReturnsGivesUpItsOldFragments) {
  StorageOptions options = short_grace();
  options.repair_delay = 0s;
  TestCluster cluster(5, options);
  cluster.fill(0, 5);
  cluster.crash(1);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  cluster.start(1);
  const auto is_summary = [](const auto& file) { return file.first.ends_with("/summary"); };
  ASSERT_TRUE(eventually([&] { return std::ranges::all_of(cluster.disks[1].files(), is_summary); }));
  EXPECT_TRUE(cluster.read_back(1));
}

// A restored catalog is in the same state: it names holders that have since passed their slots on.
TEST(Races, AReplacedNodeKeepsAndOffersWhatTheHoldersHaveLost) {
  StorageOptions options = TestCluster::quiet();
  options.repair_delay = 0s;
  options.sweep_grace = 100ms;
  TestCluster cluster(5, options);
  cluster.fill(0, 1);
  const Saved segment = cluster.saved[0];
  const NodeId replaced = cluster.nodes_of(segment.address.volume)[0];
  cluster.crash(replaced);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  for (const NodeId node : cluster.nodes_of(segment.address.volume)) cluster.blank(node, segment.object());
  EXPECT_EQ(fault_of([&] { cluster.read_back(cluster.any()); }), Fault::kRetry);
  ASSERT_TRUE(eventually([&] { return cluster.total("fragments_lost") == 3; }));

  cluster.network.isolate(replaced, true);
  cluster.start(replaced);
  std::this_thread::sleep_for(2s);
  cluster.network.isolate(replaced, false);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  cluster.destroy(replaced);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(Races, ADiskOfAnotherNodeOrClusterIsRefusedAndLeftAlone) {
  TestCluster cluster(5);
  cluster.fill(0, 5);
  cluster.crash(1);
  const auto files = cluster.disks[1].files();
  cluster.disks[7].restore(cluster.disks[1].image());
  EXPECT_EQ(fault_of([&] { cluster.start(7); }), Fault::kInput);
  cluster.options.cluster_id = "other";
  EXPECT_EQ(fault_of([&] { cluster.start(1); }), Fault::kInput);
  EXPECT_EQ(cluster.disks[1].files(), files);
}

TEST(Races, ACatalogMadeAnewDoesNotGetTheDataSwept) {
  TestCluster cluster(5);
  cluster.fill(0, 5);
  TestCluster anew(0);
  anew.disks[1].restore(cluster.disks[1].image());
  EXPECT_EQ(fault_of([&] { anew.start(1); }), Fault::kInput);
}

// Two nodes at a time meet a fault, on a network that loses messages, while every background task runs.
class Churn : public testing::TestWithParam<uint64_t> {};

TEST_P(Churn, LosesNothingThatWasCommitted) {
  std::mt19937_64 random(GetParam());
  StorageOptions options = short_grace();
  options.repair_delay = options.scrub_pause = options.rebalance_pause = 100ms;
  options.raw_data_fragments = 2;
  options.raw_parity_fragments = 2;
  const NodeId nodes = 5 + GetParam() % 3;  // Copies, or the code.
  TestCluster cluster(nodes, options);
  cluster.network.set_faults(0.0005, 2ms);
  const auto fill = [&] {
    while (fault_of([&] { cluster.fill(cluster.any(), 2); }) == Fault::kRetry) continue;
  };
  const auto old_disk = cluster.disks[0].image();
  for (int round = 0; round < 4; ++round) {
    fill();
    const NodeId first = random() % nodes;
    const std::array victims = {first, static_cast<NodeId>((first + 1 + random() % (nodes - 1)) % nodes)};
    for (const NodeId node : victims) random() % 2 ? cluster.destroy(node) : cluster.crash(node);
    if (first == 0) cluster.disks[0].restore(old_disk);
    fill();
    std::this_thread::sleep_for(random() % 1500 * 1ms);
    for (const NodeId node : victims) {
      cluster.start(node);
      cluster[node].kv.lose_commits(0.2);
    }
    ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  }
  cluster.network.set_faults(0, 0s);
  for (const NodeId node : cluster.running()) cluster.crash(node);
  for (NodeId node = 2; node < nodes; ++node) cluster.start(node);
  EXPECT_TRUE(cluster.read_back(2));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Churn, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace corrow::cluster
