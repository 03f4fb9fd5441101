// Nodes with several disks. Node 0 is the one whose disks the tests break.

#include "store/disks.h"

#include <future>

#include "catalog/restore.h"
#include "repair/rebalance.h"
#include "test_cluster.h"
#include "volumes/placement.h"

namespace corrow::cluster {
namespace {

constexpr uint64_t kGiga = uint64_t{1} << 30;

bool has_data(const MemoryFileSystem& disk) {
  return std::ranges::any_of(disk.files(),
                             [](const auto& file) { return file.first.ends_with(Extent::kSuffix); });
}

class SeveralDisks : public testing::Test {
 protected:
  static StorageOptions options() {
    StorageOptions options = TestCluster::quiet();
    options.raw_data_fragments = 1;
    return options;
  }

  ~SeveralDisks() override {
    for (const auto& disk : disks_) disk->set_state(FaultyDisk::kSound);
  }

  // Three nodes, so that each holds a slot of every volume, and no other node can take one over.
  void start(NodeId nodes = 3) {
    for (const auto& [folder, disk] : std::views::zip(folders_, disks_)) bays().mount(folder, disk);
    list({"/a", "/b"});
    for (NodeId node = 0; node < nodes; ++node) cluster_.start(node);
  }
  // Until both of node 0's disks have packs. A writer that restarts opens new volumes.
  void fill() {
    while (disk(0)["stored_bytes"] == 0 || disk(1)["stored_bytes"] == 0) {
      cluster_.fill(1, 2);
      restart(1);
    }
  }
  void restart(NodeId node) {
    cluster_.crash(node);
    cluster_.start(node);
  }
  MountedDisks& bays() { return cluster_.mounts(0); }
  void list(std::vector<std::string> folders) {
    cluster_.listed[0] = std::make_shared<std::vector<std::string>>(std::move(folders));
  }

  Json disk(size_t index) { return cluster_[0].storage.disks().at(index + 1); }
  bool becomes(size_t index, std::string_view state) {
    return eventually([&] { return cluster_.status()["nodes"][0]["disks"][index + 1]["state"] == state; });
  }
  // Node 0 can give all that was saved with no other node running.
  bool has_everything() {
    const auto is_settled = [](const Json& disk) { return disk["state"] != "silent"; };
    if (!eventually([&] {
          return std::ranges::all_of(cluster_[0].storage.disks(), is_settled) && cluster_.healed();
        }))
      return false;
    cluster_.crash_together({1, 2});
    return cluster_.read_back(0);
  }

  const std::array<std::string, 2> folders_ = {"/a", "/b"};
  const std::array<std::shared_ptr<FaultyDisk>, 2> disks_ = {std::make_shared<FaultyDisk>(),
                                                             std::make_shared<FaultyDisk>()};
  TestCluster cluster_{0, options()};
};

TEST_F(SeveralDisks, KeepTheIndexApartFromRawRecords) {
  start();
  fill();
  const Json own = cluster_[0].storage.disks()[0];
  EXPECT_EQ(own["stored_bytes"], cluster_[0].counters["index_bytes_stored"].load());
  EXPECT_EQ(disk(0)["stored_bytes"].get<int64_t>() + disk(1)["stored_bytes"].get<int64_t>(),
            cluster_[0].counters["raw_bytes_stored"]);
}

TEST_F(SeveralDisks, ADeadOneCostsOnlyItsOwnDataAndNeedsNoOperator) {
  start();
  fill();
  const int64_t held = disk(0)["stored_bytes"];
  disks_[0]->set_state(FaultyDisk::kDead);
  ASSERT_TRUE(becomes(0, "failed"));
  ASSERT_TRUE(
      eventually([&] { return cluster_.total("repair_bytes_written") > held / 2 && cluster_.healed(); }));
  EXPECT_LE(cluster_.total("repair_bytes_written"), held);
  EXPECT_EQ(cluster_.status()["nodes"][0]["state"], "up");
  cluster_.fill(1, 2);
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, AWriteThatADeadOneAcknowledgedCannotBeCommitted) {
  start();
  const ObjectId object = cluster_.write_pack(1, 5, 9000).front().object();
  const size_t home = disk(0)["volumes"] == 1 ? 0 : 1;
  disks_[home]->set_state(FaultyDisk::kDead);
  ASSERT_TRUE(eventually([&] { return cluster_.volume(object.volume)->sealed(); }));
  EXPECT_EQ(cluster_.commit(object), Commit::kSealed);
}

TEST_F(SeveralDisks, OneThatIsEmptiedIsFilledAgainThoughNobodyAsks) {
  start();
  fill();
  disks_[0]->remove("objects/" + disks_[0]->list("objects").at(0).name);
  ASSERT_TRUE(eventually([&] { return cluster_.total("repair_bytes_written") > 0; }));
  EXPECT_TRUE(becomes(0, "up"));
  EXPECT_TRUE(has_everything());
}

// Node 0 has one disk here, on which something happens to a file of packs.
class AlteredFile : public SeveralDisks, public testing::WithParamInterface<std::string_view> {
 protected:
  AlteredFile() {
    for (NodeId node = 0; node < 3; ++node) cluster_.start(node);
    cluster_.fill(1, 3);
  }
  void alter(uint64_t volume) {
    MemoryFileSystem& files = cluster_.disks[0];
    const std::string path =
        std::format("data/objects/owner-cluster-test-node-0/extents/{:016x}.0.extent", volume);
    if (GetParam() == "deleted") return files.remove(path);
    if (GetParam() == "shortened") return files.damage(path, [](Bytes& file) { file.pop_back(); });
    files.open_to_write("other")->write(0, Bytes(files.stamp(path).value().size, 'x'));
    files.rename("other", path);
  }
};

TEST_P(AlteredFile, IsRepairedThoughNobodyAsks) {
  alter(cluster_.saved.back().address.volume);
  ASSERT_TRUE(eventually([&] { return cluster_.total("repair_bytes_written") > 0; }));
  EXPECT_TRUE(has_everything());
}

TEST_P(AlteredFile, DoesNotCountInTheNextStatus) {
  alter(cluster_.saved.back().address.volume);
  const auto altered = Clock::now();
  ASSERT_TRUE(eventually([&] {
    const std::chrono::duration<double> since = Clock::now() - altered;
    return cluster_[0].storage.disks()[0]["checked_seconds_ago"] < since.count();
  }));
  EXPECT_TRUE(has_everything());
  EXPECT_GT(cluster_.total("repair_bytes_written"), 0);
}

TEST_P(AlteredFile, KeepsAWriteThatItAcknowledgedFromBeingCommitted) {
  const ObjectId object = cluster_.write_pack(1, 5, 9000).front().object();
  alter(object.volume);
  ASSERT_TRUE(eventually([&] { return cluster_.volume(object.volume)->sealed(); }));
  EXPECT_EQ(cluster_.commit(object), Commit::kSealed);
}

INSTANTIATE_TEST_SUITE_P(, AlteredFile, testing::Values("deleted", "shortened", "replaced"));

TEST_F(SeveralDisks, TheStatusCountsALossThatCannotBeRepaired) {
  start();
  fill();
  for (const auto& disk : disks_) disk->set_state(FaultyDisk::kDead);
  ASSERT_TRUE(eventually([&] { return cluster_.status()["nodes"][0]["state"] == "unwritable"; }));
  EXPECT_TRUE(eventually([&] { return cluster_.status()["redundancy"]["tolerates"] == 1; }));
  EXPECT_TRUE(cluster_.read_back(0));

  bays().mount("/a", std::make_shared<FaultyDisk>());
  ASSERT_TRUE(becomes(0, "up"));
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, OneThatHangsSetsItsCallersFree) {
  cluster_.options.disk_timeout = 2s;
  start();
  fill();
  disks_[0]->set_state(FaultyDisk::kHanging);
  EXPECT_TRUE(cluster_.read_back(0));
  ASSERT_TRUE(becomes(0, "failed"));
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, OneWhoseSyncsHangFailsThoughItStillReads) {
  cluster_.options.disk_timeout = 2s;
  start();
  fill();
  disks_[0]->set_state(FaultyDisk::kSyncsHang);
  bays().mount("/b", nullptr);  // So that a repair writes to the first.
  ASSERT_TRUE(becomes(0, "failed"));
  bays().mount("/b", disks_[1]);
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, OneThatIsSilentCountsAsLost) {
  cluster_.options.disk_timeout = 12s;
  start();
  fill();
  disks_[0]->set_state(FaultyDisk::kHanging);
  ASSERT_TRUE(becomes(0, "silent"));
  EXPECT_EQ(cluster_.status()["redundancy"]["tolerates"], 1);
}

TEST_F(SeveralDisks, AFolderWithNothingMountedIsLeftEmpty) {
  start();
  fill();
  bays().mount("/a", nullptr);
  ASSERT_TRUE(eventually([&] { return !fault_of([&] { cluster_.fill(1, 4); }); }));
  ASSERT_TRUE(becomes(0, "absent"));
  restart(0);
  cluster_.fill(1, 4);
  EXPECT_EQ(disk(0)["state"], "absent");
  EXPECT_TRUE(cluster_.disks[0].list("/a").empty());
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, AFolderWhoseNameIsNotUtf8LeavesTheCatalogAndTheStatusReadable) {
  start();
  list({"/a", "/b", "/caf\xe9"});
  ASSERT_TRUE(becomes(2, "absent"));
  EXPECT_TRUE(cluster_.status().dump().contains("/caf"));
  EXPECT_TRUE(cluster_[0].storage.disks().dump().contains("/caf"));
}

TEST_F(SeveralDisks, ANewNodeWaitsForAllOfThem) {
  list({"/nowhere"});
  EXPECT_EQ(fault_of([&] { cluster_.start(0); }), Fault::kRetry);
}

TEST_F(SeveralDisks, CanChangeBaysWithNoRepair) {
  start();
  fill();
  cluster_.crash(0);
  bays().mount("/a", disks_[1]);
  bays().mount("/b", disks_[0]);
  cluster_.start(0);
  EXPECT_TRUE(has_everything());
  EXPECT_EQ(cluster_.total("fragments_lost") + cluster_.total("repair_bytes_written"), 0);
}

TEST_F(SeveralDisks, ThatOfAnotherNodeIsLeftAlone) {
  start();
  fill();
  cluster_.mounts(2).mount("/c", disks_[0]);
  bays().mount("/a", nullptr);
  ASSERT_TRUE(becomes(0, "absent"));
  const auto before = disks_[0]->files();
  cluster_.listed[2] = std::make_shared<std::vector<std::string>>(std::vector<std::string>{"data", "/c"});
  ASSERT_TRUE(eventually([&] { return cluster_.status()["nodes"][2]["disks"][1]["state"] == "foreign"; }));
  restart(2);
  cluster_.fill(1, 4);
  EXPECT_EQ(disks_[0]->files(), before);
}

TEST_F(SeveralDisks, OneThatIsMountedTwiceServesOnce) {
  start();
  fill();
  bays().mount("/c", disks_[0]);
  list({"/a", "/b", "/c"});
  EXPECT_TRUE(becomes(2, "foreign"));
  EXPECT_TRUE(has_everything());
}

TEST(Disks, TheNodesOwnFolderWinsOneThatIsMountedTwice) {
  struct SlowOwn : MountedDisks {
    using MountedDisks::MountedDisks;
    std::optional<Place> locate(const std::string& path) override {
      if (path.starts_with("/data")) std::this_thread::sleep_for(50ms);
      return MountedDisks::locate(path);
    }
  };
  MemoryFileSystem root;
  SlowOwn files(root);
  const auto disk = std::make_shared<FaultyDisk>();
  for (const char* folder : {"/data", "/listed"}) files.mount(folder, disk);
  const auto listed = [] { return std::vector<std::string>{"/listed"}; };
  const Disks disks(files, {"/data", listed, [](uint64_t) { return false; }, 1h, 1h}, "test",
                    [](uint64_t, int64_t) {});
  EXPECT_EQ(disks.report().back().state, DiskState::kForeign);
}

TEST(Disks, TheSecondFolderOfOneIsNeverOpened) {
  struct Spy : MountedDisks {
    using MountedDisks::MountedDisks;
    std::vector<Entry> list(const std::string& path) override {
      if (path.starts_with("/second")) opened = true;
      return MountedDisks::list(path);
    }
    std::atomic<bool> opened = false;
  };
  MemoryFileSystem root;
  Spy files(root);
  const auto disk = std::make_shared<FaultyDisk>();
  for (const char* folder : {"/first", "/second"}) files.mount(folder, disk);
  std::vector<std::string> listed = {"/first"};
  Disks disks(files, {"data", [&] { return listed; }, [](uint64_t) { return false; }, 10ms, 1h}, "test",
              [](uint64_t, int64_t) {});
  listed.emplace_back("/second");
  disks.tick();
  ASSERT_TRUE(eventually([&] { return disks.report().back().state == DiskState::kForeign; }));
  EXPECT_FALSE(files.opened);

  files.mount("/first", nullptr);
  EXPECT_TRUE(eventually([&] { return disks.report().back().state == DiskState::kUp; }));
}

TEST_F(SeveralDisks, OneThatIsBackAfterTheRepairLosesItsSpareFiles) {
  start();
  fill();
  bays().mount("/a", nullptr);
  ASSERT_TRUE(eventually([&] { return cluster_.total("repair_bytes_written") > 0 && cluster_.healed(); }));
  bays().mount("/a", disks_[0]);
  ASSERT_TRUE(becomes(0, "up"));
  EXPECT_TRUE(eventually([&] { return !has_data(*disks_[0]); }));
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, OneThatIsBackGivesTheLastCopies) {
  start();
  fill();
  cluster_.crash_together({1, 2});
  bays().mount("/a", nullptr);
  ASSERT_TRUE(eventually([&] { return cluster_.status()["nodes"][0]["disks"][1]["state"] == "absent"; }));
  EXPECT_NE(fault_of([&] { cluster_.read_back(0); }), std::nullopt);
  bays().mount("/a", disks_[0]);
  EXPECT_TRUE(eventually([&] {
    return cluster_.status()["redundancy"]["tolerates"] == 0 && !fault_of([&] { cluster_.read_back(0); });
  }));
  EXPECT_TRUE(cluster_.read_back(0));
}

TEST_F(SeveralDisks, OneThatIsBackWithOldContentsCatchesUp) {
  start();
  list({"/a"});
  ASSERT_TRUE(eventually([&] { return cluster_[0].storage.disks().size() == 2; }));
  cluster_.fill(1, 1);
  const auto copy = std::make_shared<FaultyDisk>();
  copy->restore(disks_[0]->image());
  cluster_.fill(1, 5);
  bays().mount("/a", copy);
  ASSERT_TRUE(eventually([&] { return cluster_.total("repair_bytes_written") > 0; }));
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, AFullOneServesWhileTheOthersTakeTheWrites) {
  start();
  fill();
  for (const size_t full : {0, 1}) {
    disks_[1 - full]->set_capacity(kGiga << 20);
    ASSERT_TRUE(
        eventually([&] { return disk(1 - full)["state"] == "up" && disk(1 - full)["free_bytes"] > 0; }));
    disks_[full]->set_capacity(1);
    ASSERT_TRUE(eventually([&] { return !fault_of([&] { cluster_.fill(1, 4); }); }));
  }
  EXPECT_EQ(cluster_.status()["nodes"][0]["state"], "up");
  EXPECT_EQ(cluster_.total("repair_bytes_written"), 0);
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, WhatAFullOneLacksGoesToAnotherNode) {
  start(4);
  fill();
  cluster_.crash(0);
  for (const auto& [path, size] : disks_[0]->files()) {
    if (path.ends_with(Extent::kSuffix))
      disks_[0]->damage(path, [](Bytes& bytes) { std::ranges::fill(bytes, 'x'); });
  }
  disks_[0]->set_capacity(1);
  cluster_.start(0);
  ASSERT_TRUE(becomes(0, "unwritable"));
  EXPECT_TRUE(cluster_.read_back(0));
  EXPECT_TRUE(eventually([&] {
    return cluster_.read_back(0) && cluster_.total("repair_bytes_written") > 0 && cluster_.healed();
  }));
}

TEST_F(SeveralDisks, OneThatIsNoLongerListedIsEmptiedFirst) {
  cluster_.options.sweep_grace = 1s;
  start(4);
  fill();
  list({"/b"});
  ASSERT_TRUE(eventually([&] {
    EXPECT_EQ(cluster_.total("fragments_lost"), 0);
    return cluster_[0].storage.disks().size() == 2;
  }));
  EXPECT_FALSE(has_data(*disks_[0]));
  cluster_.crash_together({1, 2});
  EXPECT_TRUE(cluster_.read_back(0));
}

// No other node can take its slots, so it is still retiring when the power fails.
TEST_F(SeveralDisks, OneThatIsRetiringStillServesAfterARestartEvenIfMountedLate) {
  start();
  fill();
  list({"/b"});
  ASSERT_TRUE(eventually([&] { return disk(0)["state"] == "retiring"; }));
  cluster_.crash_together({0, 1, 2});
  cluster_.start(0);
  EXPECT_TRUE(cluster_.read_back(0));

  cluster_.crash(0);
  bays().mount("/a", nullptr);
  cluster_.start(0);
  EXPECT_EQ(fault_of([&] { cluster_.read_back(0); }), Fault::kRetry);
  bays().mount("/a", disks_[0]);
  EXPECT_TRUE(eventually([&] { return !fault_of([&] { EXPECT_TRUE(cluster_.read_back(0)); }); }));
}

TEST_F(SeveralDisks, OneThatIsTakenAwayWhileTheNodeIsStoppedIsForgottenAfterTheRepair) {
  start();
  fill();
  cluster_.crash(0);
  list({"/b"});
  const auto other = std::make_shared<FaultyDisk>();
  bays().mount("/a", other);
  cluster_.start(0);
  EXPECT_TRUE(eventually([&] { return cluster_[0].storage.disks().size() == 2; }));
  EXPECT_TRUE(other->list("/").empty());
  EXPECT_TRUE(has_everything());
}

TEST_F(SeveralDisks, ReadsGoRoundTheNodesOwnOneOnceItLags) {
  cluster_.options.disk_timeout = 1h;
  start();
  fill();
  for (const auto& disk : disks_) disk->set_state(FaultyDisk::kReadsHang);
  std::list<std::future<bool>> reads;
  EXPECT_TRUE(eventually([&] {
    reads.push_back(std::async(std::launch::async, [&] { return cluster_.read_back(0); }));
    return reads.back().wait_for(1s) == std::future_status::ready;
  }));
  for (const auto& disk : disks_) disk->set_state(FaultyDisk::kSound);
  for (std::future<bool>& read : reads) EXPECT_TRUE(read.get());
}

TEST_F(SeveralDisks, TheFirstReadToMeetAStallOfTheNodesOwnOneGoesRoundIt) {
  cluster_.options.disk_timeout = 1h;
  start();
  fill();
  for (const auto state : {FaultyDisk::kHanging, FaultyDisk::kReadsHang}) {
    for (const auto& disk : disks_) disk->set_state(state);
    auto read = std::async(std::launch::async, [&] { return cluster_.read_back(0); });
    EXPECT_EQ(read.wait_for(30s), std::future_status::ready);
    for (const auto& disk : disks_) disk->set_state(FaultyDisk::kSound);
    EXPECT_TRUE(read.get());
  }
}

TEST_F(SeveralDisks, OneThatIsReadOnlyCanBeRetiredAndStopsNoSweep) {
  cluster_.options.sweep_grace = 1s;
  start(4);
  fill();
  disks_[0]->set_state(FaultyDisk::kReadOnly);
  for (const Saved& one : cluster_.saved) cluster_.release(one.object());
  EXPECT_TRUE(eventually([&] { return !has_data(cluster_.disks[0]) && !has_data(*disks_[1]); }));
  list({"/b"});
  EXPECT_TRUE(eventually([&] { return cluster_[0].storage.disks().size() == 2; }));
}

TEST_F(SeveralDisks, OneCanBeRetiredBeforeTheFilesOfARestoreAreReviewedAndKeepsThem) {
  cluster_.options.sweep_grace = 1s;
  start(4);
  cluster_[0].catalog.transact([](Transaction& transaction) {
    proto::Lineage lineage;
    lineage.mutable_restore()->set_recovered(true);
    put_recovery(transaction, std::move(lineage));
  });
  fill();
  const auto names = [&] { return std::set(std::from_range, disks_[0]->files() | std::views::keys); };
  const std::set before = names();
  list({"/b"});
  ASSERT_TRUE(eventually([&] { return cluster_[0].storage.disks().size() == 2; }));
  for (const std::string& name : before) {
    EXPECT_TRUE(names().contains(name) || !name.ends_with(Extent::kSuffix)) << name;
  }
  EXPECT_TRUE(eventually([&] { return cluster_.healed(); }));
  EXPECT_TRUE(cluster_.read_back(0));
}

// Its files are never swept, since the volume is never whole again.
TEST_F(SeveralDisks, OneWithWhatIsLeftOfAWriteOffCanBeRetired) {
  cluster_.options.raw_data_fragments = cluster_.options.raw_parity_fragments = 2;
  cluster_.options.sweep_grace = 1s;
  start(9);
  const auto is_on_first = [&] {
    return std::ranges::contains(cluster_.nodes_of(cluster_.saved[0].address.volume), 0);
  };
  for (;; restart(1)) {
    cluster_.saved = cluster_.write_pack(1, 14, 9000);
    if (is_on_first() && cluster_.commit(cluster_.saved[0].object()) == Commit::kDone) break;
  }
  std::vector<NodeId> failed = cluster_.nodes_of(cluster_.saved[0].address.volume);
  std::erase(failed, 0);
  cluster_.crash_together(failed);
  for (const NodeId node : failed) {
    ASSERT_TRUE(eventually([&] { return cluster_.is_down(node); }));
    act(cluster_, "drain", {{"node", node}});
  }
  act(cluster_, "write_off", Json::object());

  list({"data"});
  ASSERT_TRUE(eventually([&] { return cluster_[0].storage.disks().size() == 1; }));
  cluster_.start(failed[0]);
  act(cluster_, "write_off", {{"undo", true}});
  EXPECT_TRUE(eventually([&] { return cluster_.healed(); }));
  EXPECT_TRUE(cluster_.read_back(0));
}

TEST_F(SeveralDisks, OneWhoseSlotIsAllWrittenOffCanBeRetired) {
  start();
  cluster_.saved = cluster_.write_pack(1, 14, 9000);
  ASSERT_EQ(cluster_.commit(cluster_.saved[0].object()), Commit::kDone);
  for (const NodeId node : {1, 2}) cluster_.blank(node, cluster_.saved[0].object());
  for (const auto& disk : disks_) {
    for (const auto& [path, size] : disk->files()) {
      if (path.ends_with(Extent::kSuffix))
        disk->damage(path, [](Bytes& bytes) { std::ranges::fill(bytes, 0); });
    }
  }
  ASSERT_TRUE(eventually([&] {
    EXPECT_NE(fault_of([&] { cluster_.read_back(0); }), std::nullopt);
    act(cluster_, "write_off", Json::object());
    return cluster_.status()["redundancy"]["written_off_objects"] == 1;
  }));
  list({"data"});
  EXPECT_TRUE(eventually([&] { return cluster_[0].storage.disks().size() == 1; }));
}

// A node that gives a slot away keeps its files for a while, and may inherit another slot of that volume.
TEST(Disks, ThatAreRetiredOnAllNodesAtOnceGetNothingBack) {
  TestCluster cluster(0);
  const auto list = [&](NodeId node, const std::string& folder) {
    cluster.mounts(node).mount(folder, std::make_shared<FaultyDisk>());
    cluster.listed[node] = std::make_shared<std::vector<std::string>>(1, folder);
  };
  for (NodeId node = 0; node < 4; ++node) {
    list(node, "/old");
    cluster.start(node);
  }
  cluster.fill(0, 1);
  for (NodeId node = 0; node < 4; ++node) list(node, "/new");
  const uint64_t id = cluster.saved.back().address.volume;
  EXPECT_TRUE(eventually([&] {
    return std::ranges::all_of(cluster.nodes_of(id), [&](NodeId node) {
      const Json disk = cluster[node].storage.disks().back();
      return disk["folder"] == "/new" && disk["stored_bytes"] > 0;
    });
  }));
  EXPECT_TRUE(cluster.read_back(0));
}

class TwoDisks : public testing::Test {
 protected:
  static constexpr uint64_t kVolume = 1;
  TwoDisks() {
    for (const auto& [folder, disk] : std::views::zip(std::array{"/a", "/b"}, disks_)) {
      disk->set_capacity(100 << 20);
      files_.mount(folder, disk);
    }
    store_.emplace(files_,
                   DiskOptions{"data", [this] { return listed_; }, [](uint64_t) { return false; }, 10ms, 1h},
                   "test", [](uint64_t, int64_t) {});
  }
  void add_second() {
    listed_.emplace_back("/b");
    store_->tick();
    ASSERT_TRUE(eventually([&] { return store_->stores().size() == 3; }));
  }
  void write(uint32_t object) {
    const FragmentPart part{{kVolume, object}, 5, 0, "bytes"};
    store_->write({&part, 1}, Urgency::kAtOnce);
  }
  bool has(uint32_t object) {
    Bytes bytes(5, 0);
    FragmentRead read{{kVolume, object}, 0, bytes};
    fault_of([&] { store_->read({&read, 1}, Urgency::kAtOnce); });
    return read.length && bytes == "bytes";
  }

  MemoryFileSystem root_;
  MountedDisks files_{root_};
  const std::array<std::shared_ptr<FaultyDisk>, 2> disks_ = {std::make_shared<FaultyDisk>(),
                                                             std::make_shared<FaultyDisk>()};
  std::vector<std::string> listed_ = {"/a"};
  std::optional<Disks> store_;
};

TEST_F(TwoDisks, ASlotThatFoundNoRoomGoesToOneThatIsAdded) {
  const auto seek_room = [&] { return fault_of([&] { store_->require_room(kVolume, 98 << 20); }); };
  EXPECT_EQ(seek_room(), Fault::kRetry);
  disks_[1]->set_capacity(kGiga);
  add_second();
  EXPECT_EQ(seek_room(), std::nullopt);
}

TEST_F(TwoDisks, ASlotThatWasBegunOnAFullOneMovesAndHidesNothing) {
  write(0);
  disks_[1]->set_capacity(kGiga);
  add_second();
  ASSERT_EQ(fault_of([&] { store_->require_room(kVolume, 98 << 20); }), std::nullopt);
  write(1);
  EXPECT_TRUE(has_data(*disks_[1]));
  EXPECT_TRUE(has(0) && has(1));
}

TEST_F(SeveralDisks, CanBeAddedToARunningNodeWithOneFolder) {
  for (NodeId node = 0; node < 3; ++node) cluster_.start(node);
  cluster_.fill(1, 3);
  for (const auto& [folder, disk] : std::views::zip(folders_, disks_)) bays().mount(folder, disk);
  list({"/a", "/b"});
  ASSERT_TRUE(becomes(0, "up") && becomes(1, "up"));
  fill();
  EXPECT_EQ(cluster_.total("repair_bytes_written"), 0);
  EXPECT_TRUE(has_everything());
}

TEST(Disks, TakeVolumesInProportionToTheirFreeSpace) {
  MemoryFileSystem root;
  MountedDisks files(root);
  for (const auto& [folder, size] : {std::pair("/small", 100), {"/large", 300}}) {
    const auto disk = std::make_shared<FaultyDisk>();
    disk->set_capacity(size * kGiga);
    files.mount(folder, disk);
  }
  Disks disks(files,
              {"data", [] { return std::vector<std::string>{"/small", "/large"}; },
               [](uint64_t) { return false; }, 1h, 1h},
              "test", [](uint64_t, int64_t) {});
  for (uint64_t volume = 0; volume < 40; ++volume) disks.place(volume);
  disks.require_room(40, 200 * kGiga);
  const std::vector<size_t> volumes(std::from_range,
                                    disks.report() | std::views::transform(&Disks::Report::volumes));
  EXPECT_EQ(volumes, (std::vector<size_t>{0, 10, 31}));
}

TEST(Capacity, GuidesTheDealingOfRawVolumes) {
  Roster roster;
  for (NodeId node = 0; node < 40; ++node)
    roster.nodes[node] = {.up = true, .raw_capacity = node % 2 ? 3 * kGiga : kGiga};
  const std::vector<NodeId> nodes(std::from_range, roster.nodes | std::views::keys);
  // Many writers, with a few volumes each.
  std::array<double, 2> held{};
  for (int writer = 0; writer < 500; ++writer) {
    Dealer dealer(kRaw);
    for (int volume = 0; volume < 4; ++volume) {
      for (const NodeId node : dealer.deal(roster, nodes, 3)) ++held[node % 2];
    }
  }
  EXPECT_NEAR(held[1] / held[0], 3, 0.6);
}

// The moves are drawn, and a node holds one slot of a volume at most. So a large node may end a little short,
// but only if it has a slot in every volume of every node that has too much.
TEST(Capacity, GuidesRebalancing) {
  Roster roster;
  for (NodeId node = 0; node < 8; ++node)
    roster.nodes[node] = {.up = true, .raw_capacity = node < 2 ? 3 * kGiga : kGiga};
  const auto share = [](NodeId node) { return node < 2 ? 300'000 : 100'000; };
  for (const uint64_t width : {1, 3}) {
    std::map<uint64_t, std::shared_ptr<Volume>> volumes;
    for (uint64_t i = 0; i < 1200 / width; ++i) {
      Volume& volume = *(volumes[2 * i + kRaw] = std::make_shared<Volume>());
      volume.set_data_fragments(1);
      volume.set_sealed(true);
      volume.set_slot_bytes(1000);
      *volume.mutable_committed() = set_of({0});
      for (uint64_t slot = 0; slot < width; ++slot) volume.add_slots()->set_node((width * i + slot) % 8);
    }
    const VolumeWalk walk = [&](const VolumeVisit& visit) {
      for (const auto& [id, volume] : volumes) visit(id, volume);
    };
    for (NodeId node = 0; node < 8; ++node) {
      Rebalancer rebalancer(node);
      while (const auto job = rebalancer.choose(roster, weigh(roster, walk), walk))
        volumes[job->volume]->mutable_slots(job->slot)->set_node(node);
    }
    const Balance::Loads loads = weigh(roster, walk).loads[kRaw];
    for (const auto& [node, bytes] : loads) {
      EXPECT_LE(bytes, node < 2 ? 300'000 : 150'000);
      if (bytes >= share(node)) continue;
      EXPECT_EQ(node, 1) << "only the last to take its share can lack any";
      const auto has_too_much = [&](const Slot& slot) { return loads.at(slot.node()) > share(slot.node()); };
      for (const auto& [id, volume] : volumes)
        EXPECT_TRUE(slot_of(*volume, node) || std::ranges::none_of(volume->slots(), has_too_much)) << id;
    }
  }
}

}  // namespace
}  // namespace corrow::cluster
