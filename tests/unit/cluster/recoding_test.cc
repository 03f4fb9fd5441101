#include "test_cluster.h"

namespace corrow::cluster {
namespace {

// Five nodes write copies, and six have room for the code.
StorageOptions small_code() {
  StorageOptions options = TestCluster::quiet();
  options.raw_data_fragments = 2;
  options.raw_parity_fragments = 2;
  options.down_after = 4s;
  options.sweep_grace = 400ms;
  return options;
}

class Recodes : public testing::Test {
 protected:
  // The packs of one volume, with about `bytes` in all.
  uint64_t fill(size_t bytes) {
    for (;;) {
      cluster.saved = cluster.write_pack(0, 40, bytes / 20);
      if (cluster.commit(cluster.saved[0].object()) == Commit::kDone) return cluster.saved[0].address.volume;
    }
  }
  VolumePtr recoded(uint64_t id) {
    cluster.catalog.sync();
    return cluster.catalog.view().get<Volume>(recoded_key(id));
  }
  // The live objects of all volumes that have slots.
  size_t live_count() {
    size_t count = 0;
    cluster.catalog.sync();
    all_volumes(cluster.catalog)(
        [&](uint64_t, const VolumePtr& volume) { count += numbers_in(live_objects(*volume)).size(); });
    return count;
  }
  static size_t count_in(const Volume& volume) {
    size_t count = 0;
    for (const auto& [id, objects] : volume.recoding().objects()) count += numbers_in(objects).size();
    return count;
  }

  TestCluster cluster{5, small_code()};
};

TEST_F(Recodes, CopiesBecomeStripesUnderTheSameAddressesOnceTheClusterHasGrown) {
  cluster.fill(0, 20);
  int64_t bytes = 0;
  for (const Saved& one : cluster.saved) bytes += tier_of(one.address.volume) == kRaw ? one.bytes.size() : 0;
  std::this_thread::sleep_for(3 * cluster.options.sweep_grace);
  EXPECT_EQ(cluster.total("recoded_bytes"), 0);

  cluster.start(5);
  ASSERT_TRUE(eventually([&] {
    EXPECT_TRUE(cluster.read_back(random_id() % 6));
    return cluster.total("recoded_bytes") >= bytes && cluster.total("raw_bytes_stored") < 2.1 * bytes;
  }));
  EXPECT_EQ(cluster.commit(cluster.saved.back().object()), Commit::kAlready);
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 2);
  Saved altered = cluster.saved.back();
  altered.address.checksum ^= 1;
  EXPECT_EQ(fault_of([&] { cluster.read_back(0, {altered}); }), Fault::kRetry);
  for (const NodeId node : cluster.running()) cluster.crash(node);
  for (NodeId node = 2; node < 6; ++node) cluster.start(node);
  EXPECT_TRUE(cluster.read_back(2));
}

TEST_F(Recodes, AReaderThatMissedItLooksTheVolumeUpAgain) {
  const uint64_t id = fill(100'000);
  cluster.options.sweep_grace = 1h;
  cluster.options.down_after = 1h;
  cluster.start(5);
  cluster[5].kv.cut(true);
  ASSERT_TRUE(eventually([&] { return cluster.copies_of(cluster.saved[0].object()) == 0; }));
  ASSERT_TRUE(recoded(id));
  EXPECT_EQ(fault_of([&] { cluster.read_back(5); }), Fault::kRetry);
  cluster[5].kv.cut(false);
  EXPECT_TRUE(cluster.read_back(5));
}

TEST_F(Recodes, TheStripesGoOnceEveryPackIsReleased) {
  const uint64_t id = fill(100'000);
  cluster.start(5);
  ASSERT_TRUE(eventually([&] { return recoded(id) != nullptr; }));
  cluster.release(cluster.saved[0].object());
  EXPECT_TRUE(eventually(
      [&] { return cluster.total("raw_bytes_stored") + cluster.total("index_bytes_stored") == 0; }));
  EXPECT_EQ(fault_of([&] { cluster.read_back(0); }), Fault::kInput);  // It has expired.
}

TEST_F(Recodes, AStripeThatIsWrittenOffCostsOnlyItsOwnRecords) {
  cluster.options.sweep_grace = 1h;  // So large a write can outlast the short grace.
  cluster.crash_together(cluster.running());
  for (NodeId node = 0; node < 5; ++node) cluster.start(node);
  const uint64_t id = fill(14 << 20);
  cluster.options.sweep_grace = small_code().sweep_grace;
  cluster.crash_together(cluster.running());
  for (NodeId node = 0; node < 6; ++node) cluster.start(node);
  ASSERT_TRUE(eventually([&] { return recoded(id) != nullptr; }));
  const VolumePtr record = recoded(id);
  ASSERT_GT(count_in(*record), 2U);
  const auto is_of_stripes = [](const auto& each) { return tier_of(each.first) == kRaw; };
  const auto& [volume, stripes] = *std::ranges::find_if(record->recoding().objects(), is_of_stripes);
  const ObjectId stripe{volume, stripes.bounds(0)};
  for (const NodeId node : cluster.nodes_of(volume)) cluster.blank(node, stripe);
  EXPECT_EQ(fault_of([&] { cluster.read_back(0); }), Fault::kRetry);
  ASSERT_TRUE(eventually([&] {
    fault_of([&] { cluster.read_back(0); });
    act(cluster, "write_off", Json::object());
    return cluster.status()["redundancy"]["written_off_objects"] == 1;
  }));

  std::vector<bool> unreadable;
  for (const Saved& one : cluster.saved)
    unreadable.push_back(fault_of([&] { cluster.read_back(0, {one}); }).has_value());
  ASSERT_EQ(std::set(std::from_range, unreadable).size(), 2U);
  const std::vector addresses(std::from_range, cluster.saved | std::views::transform(&Saved::address));
  EXPECT_EQ(cluster[0].storage.reader().are_written_off(addresses), unreadable);
  EXPECT_TRUE(cluster[0].storage.reader().is_written_off(cluster.saved[0].object()));
}

// The steps are its commits: the claim, each stripe and the map with the volumes for them, and the swap.
class RecodingCrash : public Recodes, public testing::WithParamInterface<int> {
 protected:
  void restart_with_grace(Duration grace) {
    cluster.options.sweep_grace = grace;
    for (const NodeId node : cluster.running()) cluster.crash(node);
    for (NodeId node = 0; node < 5; ++node) cluster.start(node);
  }
};

TEST_P(RecodingCrash, LosesNothingAndLeavesNothingBehind) {
  restart_with_grace(1h);  // So large a write can outlast the short grace, and is then rightly refused.
  const uint64_t id = fill(12 << 20);
  restart_with_grace(small_code().sweep_grace);
  const NodeId recoder = cluster.nodes_of(id)[0];
  ASSERT_TRUE(eventually([&] { return cluster.volume(id)->slot_bytes() > 0; }));
  cluster[recoder].kv.sever_after(GetParam());
  cluster.start(5);
  ASSERT_TRUE(eventually([&] { return cluster[recoder].kv.is_severed() || recoded(id); }));
  for (const NodeId node : cluster.running()) cluster.crash(node);
  for (NodeId node = 0; node < 6; ++node) cluster.start(node);
  ASSERT_TRUE(eventually([&] {
    EXPECT_TRUE(cluster.read_back(5));
    return cluster.copies_of(cluster.saved[0].object()) == 0;
  }));
  EXPECT_EQ(live_count(), count_in(*recoded(id)));
  cluster.destroy(0);
  cluster.destroy(1);
  EXPECT_TRUE(cluster.read_back(2));
}

INSTANTIATE_TEST_SUITE_P(AfterCommit, RecodingCrash, testing::Range(1, 10));

}  // namespace
}  // namespace corrow::cluster
