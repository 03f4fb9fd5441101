#include "membership/upgrade.h"
#include "repair/courtesy.h"
#include "repair/leeway.h"
#include "test_cluster.h"

namespace corrow::cluster {
namespace {

StorageOptions prompt_repair() {
  StorageOptions options = TestCluster::quiet();
  options.repair_delay = 0s;
  return options;
}

TEST(Repair, AfterTwoNodesAreDestroyedAndRepairedTwoMoreCanGo) {
  TestCluster cluster(7, prompt_repair());
  cluster.fill(0, 14);
  cluster.destroy(1);
  cluster.destroy(4);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 2);
  cluster.destroy(0);
  cluster.destroy(6);
  EXPECT_TRUE(cluster.read_back(2));
}

TEST(Repair, RebuildsDataAndParityFragments) {
  TestCluster cluster(13, prompt_repair());
  cluster.saved = cluster.write_pack(0, 40, 700'000);
  cluster.saved.append_range(cluster.write_pack(0, 2, 100));  // Most of its fragments are empty.
  for (const Saved* one : {&cluster.saved.front(), &cluster.saved.back()}) cluster.commit(one->object());
  const auto nodes = cluster.nodes_of(cluster.saved[0].address.volume);
  for (const int slot : {0, 5, 8}) cluster.destroy(nodes[slot]);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  for (const int slot : {1, 2, 7}) cluster.destroy(nodes[slot]);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(Repair, WithTooFewNodesItRestoresAllThatItCan) {
  TestCluster cluster(12, prompt_repair());
  cluster.saved = cluster.write_pack(0, 40, 1000);
  cluster.commit(cluster.saved[0].object());
  const auto nodes = cluster.nodes_of(cluster.saved[0].address.volume);
  for (const int slot : {0, 1, 2}) cluster.destroy(nodes[slot]);
  ASSERT_TRUE(eventually([&] {
    const auto now = cluster.nodes_of(cluster.saved[0].address.volume);
    return std::ranges::includes(std::set(std::from_range, now), cluster.running());
  }));
  for (const int slot : {3, 4}) cluster.destroy(nodes[slot]);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(Repair, WaitsForACrowdOfNodesButNotForOneThatIsDrained) {
  StorageOptions options = TestCluster::quiet();
  options.repair_delay = 1min;
  TestCluster cluster(9, options);
  cluster.fill(0, 18);
  for (const NodeId node : {6, 7, 8}) cluster.crash(node);
  ASSERT_TRUE(eventually([&] { return cluster[0].counters["repair_nodes_awaited"] == 3; }));
  act(cluster, "drain", {{"node", 8}});
  EXPECT_TRUE(eventually([&] { return cluster.total("repair_bytes_written") > 0; }));
  for (const NodeId node : {6, 7}) cluster.start(node);
  EXPECT_TRUE(eventually([&] { return cluster.healed() && cluster.total("repair_nodes_awaited") == 0; }));
}

// Node 1 is down, and each other node has had the time to claim its slots.
void expect_no_repair_of_held(TestCluster& cluster) {
  cluster.crash(1);
  ASSERT_TRUE(eventually([&] { return cluster.is_down(1); }));
  // A drain is planned in the same reviews, and takes longer than a claim.
  act(cluster, "drain", {{"node", 6}});
  ASSERT_TRUE(eventually([&] { return cluster.status()["nodes"][6]["volumes"] == 0; }));
  EXPECT_GT(cluster.status()["nodes"][1]["volumes"], 0);
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 1);
  EXPECT_EQ(cluster.status()["hold"]["node"], 1);
}

TEST(Repair, AHeldNodeIsLeftAloneUntilAnotherFailsOrTheHoldIsUndoneOrOver) {
  const std::vector<std::function<void(TestCluster&)>> endings = {
      [](TestCluster& cluster) { cluster.crash(2); },
      [](TestCluster& cluster) { act(cluster, "hold", {{"node", 1}, {"undo", true}}); },
      [](TestCluster& cluster) { act(cluster, "hold", {{"node", 1}, {"for", 1'000'000}}); }};
  for (const auto& end_hold : endings) {
    TestCluster cluster(7, prompt_repair());
    const Upgrade upgrade(cluster.catalog);
    cluster.fill(0, 14);
    act(cluster, "hold", {{"node", 1}, {"for", 1h / 1ns}});
    expect_no_repair_of_held(cluster);
    EXPECT_EQ(fault_of([&] { act(cluster, "hold", {{"node", 2}, {"for", 1h / 1ns}}); }), Fault::kConflict);
    end_hold(cluster);
    ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
    EXPECT_EQ(cluster.status()["hold"], nullptr);
    EXPECT_TRUE(cluster.read_back(0));
  }
}

TEST(Repair, ANodeOnAnOldDiskDoesNotCountUntilItHasCaughtUp) {
  TestCluster cluster(5);
  cluster.fill(0, 5);
  const auto last_week = cluster.disks[1].image();
  cluster.fill(0, 5);
  cluster.crash(1);
  cluster.disks[1].restore(last_week);
  cluster.network.isolate(1, true);
  cluster.start(1);
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 1);

  cluster.network.isolate(1, false);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  for (const Saved& one : cluster.saved) EXPECT_EQ(cluster.copies_of(one.object()), 3);
}

TEST(Repair, AWipedNodeIsRefilled) {
  TestCluster cluster(5);
  cluster.fill(0, 5);
  cluster.destroy(2);
  cluster.start(2);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  cluster.destroy(0);
  cluster.destroy(1);
  EXPECT_TRUE(cluster.read_back(2));
}

TEST(Repair, AReadThatMeetsRotHasItMended) {
  TestCluster cluster(5);
  cluster.fill(0, 1);
  const ObjectId segment = cluster.saved[0].object();
  const auto nodes = cluster.nodes_of(segment.volume);
  cluster.flip(nodes[0], segment, 500);
  EXPECT_TRUE(cluster.read_back(nodes[0]));
  ASSERT_TRUE(eventually([&] { return cluster.total("fragments_lost") == 1 && cluster.healed(); }));
  cluster.destroy(nodes[1]);
  cluster.destroy(nodes[2]);
  EXPECT_TRUE(cluster.read_back(nodes[0], {cluster.saved[0]}));
}

TEST(Repair, TheScrubberFindsFlippedAndTruncatedFilesThatNoOneReads) {
  StorageOptions options = TestCluster::quiet();
  options.scrub_pause = 50ms;
  TestCluster cluster(5, options);
  cluster.fill(0, 5);
  const auto sizes = cluster.extents(1);
  ASSERT_GE(sizes.size(), 2U);
  const auto frames_of = [&](const Saved& one) {
    std::set<Bytes> frames;
    cluster.alter(1, one.object(), [&](std::span<char> frame) { frames.emplace(std::from_range, frame); });
    return frames;
  };
  std::vector<Saved> held = cluster.saved;
  std::erase_if(held, [&](const Saved& one) { return !cluster.holds(1, one.object()); });
  const std::vector before(std::from_range, held | std::views::transform(frames_of));
  cluster.disks[1].damage(sizes.begin()->first, [](Bytes& file) { file.back() ^= 1; });
  cluster.disks[1].damage(sizes.rbegin()->first, [](Bytes& file) { file.resize(file.size() / 2); });
  const auto is_back = [&](const Saved& one, const std::set<Bytes>& frames) {
    return std::ranges::includes(frames_of(one), frames);
  };
  ASSERT_TRUE(eventually([&] { return std::ranges::equal(held, before, is_back) && cluster.healed(); }));
  EXPECT_GE(cluster.total("fragments_lost"), 2);
  for (const NodeId node : {0, 2, 3, 4}) cluster.destroy(node);
  EXPECT_TRUE(cluster.read_back(1, held));
}

TEST(Repair, GoesOnInSmallStepsBesideSearchesThatNeverEnd) {
  StorageOptions options = prompt_repair();
  options.raw_data_fragments = 4;
  options.raw_parity_fragments = 2;
  TestCluster cluster(9, options);
  do cluster.saved = cluster.write_pack(0, 60, 200'000);
  while (cluster.volume(cluster.saved[0].address.volume)->data_fragments() == 1 ||
         cluster.commit(cluster.saved[0].object()) == Commit::kSealed);
  for (const NodeId node : cluster.running()) {
    ++cluster[node].counters["slice_calls"];
    ++cluster[node].counters["slice_calls_running"];
  }
  const auto nodes = cluster.nodes_of(cluster.saved[0].address.volume);
  cluster.destroy(nodes[0]);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  for (const int slot : {1, 2}) cluster.destroy(nodes[slot]);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(Repair, ARebuildWritesNoFasterThanItsRate) {
  StorageOptions options = prompt_repair();
  options.raw_data_fragments = 4;
  options.raw_parity_fragments = 2;
  options.repair_bytes_per_second = 100'000;
  TestCluster cluster(9, options);
  do cluster.saved = cluster.write_pack(0, 60, 40'000);
  while (cluster.volume(cluster.saved[0].address.volume)->data_fragments() == 1 ||
         cluster.commit(cluster.saved[0].object()) == Commit::kSealed);
  const uint64_t volume = cluster.saved[0].address.volume;
  const NodeId lost = cluster.nodes_of(volume).back();
  size_t bytes = 0;
  for (const Saved& record : cluster.saved) bytes += record.bytes.size();
  const auto start = Clock::now();
  cluster.destroy(lost);
  ASSERT_TRUE(eventually([&] { return !std::ranges::contains(cluster.nodes_of(volume), lost); }));
  EXPECT_GE(Clock::now() - start,
            1.0s * bytes / options.raw_data_fragments / options.repair_bytes_per_second - 100ms);
}

TEST(Repair, AJobUnderWayStopsGivingWayOnceItsVolumeCanLoseNoMore) {
  constexpr Duration kStep = 5s;  // By the rate. Giving way after such a step would take as long again.
  StorageOptions options = prompt_repair();
  options.repair_bytes_per_second = 20'000;
  TestCluster cluster(7, options);
  Saved segment;
  do segment = cluster.write_segment(0, kStep / 1s * options.repair_bytes_per_second);
  while (cluster.commit(segment.object()) == Commit::kSealed);
  for (const NodeId node : cluster.running()) ++cluster[node].counters["slice_calls_running"];
  const auto holders = cluster.nodes_of(segment.address.volume);
  cluster.destroy(holders[0]);
  ASSERT_TRUE(eventually([&] { return cluster.total("repair_bytes_written") > 0; }));
  const auto start = Clock::now();
  cluster.destroy(holders[1]);
  ASSERT_TRUE(eventually([&] { return cluster.nodes_of(segment.address.volume)[0] != holders[0]; }));
  EXPECT_LT(Clock::now() - start, 2 * kStep - 500ms);
}

TEST(Repair, GivesWayToSearchesForLongerThanItsLastStepTookButNotForEver) {
  Counters counters;
  Courtesy courtesy(counters);
  ++counters["slice_calls_running"];
  std::this_thread::sleep_for(20ms);
  const auto start = Clock::now();
  courtesy.give_way({});
  EXPECT_GE(Clock::now() - start, 80ms);
}

TEST(Repair, TheScrubberStandsAsideForALargeFetchAndThenGoesOn) {
  StorageOptions options = TestCluster::quiet();
  options.scrub_pause = 1ms;
  TestCluster cluster(5, options);
  Saved record;
  do record = cluster.write_pack(0, 1, 20'000).front();
  while (record.bytes.empty() || cluster.commit(record.object()) == Commit::kSealed);
  auto& holder = cluster[cluster.nodes_of(record.address.volume).front()];
  const Counter& scrubbed = holder.counters["scrub_bytes_read"];
  int64_t before = 0;
  EXPECT_TRUE(eventually([&] {
    before = scrubbed;
    for (int read = 0; read < 100; ++read) {
      holder.storage.reader().read_many({&record.address, 1}, std::array{std::span(record.bytes)},
                                        {.bulk = true});
      std::this_thread::sleep_for(10ms);
    }
    return scrubbed == before;
  }));
  EXPECT_TRUE(eventually([&] { return scrubbed > before; }));
}

TEST(Repair, TheScrubberStandsAsideForFiveMinutesAndThenForAQuarterOfTheTime) {
  Leeway leeway;
  auto now = Clock::now();
  const auto seconds_aside = [&](int of) {
    int aside = 0;
    for (int second = 0; second < of; ++second) aside += leeway.spend(1s, now += 1s);
    return aside;
  };
  for (int day = 0; day < 2; ++day) {
    EXPECT_EQ(seconds_aside(300), 300);
    seconds_aside(300);
    EXPECT_EQ(seconds_aside(4000), 1000);
    now += 24h;
  }
}

// Every fragment is damaged, and each in another block. A power cut takes their rows from the tables, so that
// they look like writes that were never finished.
void mend_scattered_rot(NodeId cluster_size, bool power_cut) {
  StorageOptions options = TestCluster::quiet();
  options.scrub_pause = 50ms;
  options.sweep_grace = 1s;
  options.raw_data_fragments = 2;
  options.raw_parity_fragments = 2;
  TestCluster cluster(cluster_size, options);
  do cluster.saved = cluster.write_pack(0, 100, 20'000);
  while (cluster.commit(cluster.saved[0].object()) == Commit::kSealed);
  const ObjectId pack = cluster.saved[0].object();
  const auto nodes = cluster.nodes_of(pack.volume);
  for (NodeId node = 0; node < cluster_size; ++node) cluster.network.isolate(node, true);
  if (power_cut) cluster.crash_together(nodes);
  for (const auto [slot, node] : std::views::enumerate(nodes)) {
    cluster.flip(node, pack, 100 + slot * FragmentFile::kBlock);
    if (power_cut) cluster.start(node);
  }
  ASSERT_TRUE(eventually([&] { return cluster.total("fragments_lost") == std::ssize(nodes); }));
  for (NodeId node = 0; node < cluster_size; ++node) cluster.network.isolate(node, false);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  cluster.crash_together({nodes[0], nodes[1]});
  EXPECT_TRUE(cluster.read_back(nodes[2]));
}

TEST(Repair, CopiesThatAreAllDamagedAreMendedBlockByBlock) { mend_scattered_rot(5, false); }
TEST(Repair, CodedFragmentsThatAreAllDamagedAreMendedBlockByBlock) { mend_scattered_rot(6, false); }
TEST(Repair, DamagedCopiesAreMendedThoughTheirTablesLackThem) { mend_scattered_rot(5, true); }

TEST(Repair, ASlotIsNotTakenFromANodeThatMayHoldTheLastCopy) {
  TestCluster cluster(5, prompt_repair());
  cluster.fill(0, 1);
  const Saved segment = cluster.saved[0];
  const auto nodes = cluster.nodes_of(segment.address.volume);
  cluster.blank(nodes[0], segment.object());
  cluster.crash_together({nodes[1], nodes[2]});
  ASSERT_TRUE(eventually([&] { return cluster.volume(segment.address.volume)->sealed(); }));
  ASSERT_TRUE(eventually([&] { return cluster.total("fragments_lost") > 0; }));
  EXPECT_EQ(cluster.nodes_of(segment.address.volume), nodes);

  cluster.start(nodes[1]);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_TRUE(cluster.read_back(nodes[0]));
}

// Two packs share a volume. With as many of its nodes down as it can lose, the first rots on one more.
void strand_one_object(NodeId cluster_size) {
  StorageOptions options = prompt_repair();
  options.sweep_grace = 1s;
  options.raw_data_fragments = 2;
  options.raw_parity_fragments = 2;
  TestCluster cluster(cluster_size, options);
  std::map<uint64_t, std::vector<Saved>> packs;
  std::vector<Saved> stranded, other;
  while (stranded.empty()) {
    other = cluster.write_pack(0, 14, 9000);
    if (cluster.commit(other[0].object()) == Commit::kDone)
      stranded = std::exchange(packs[other[0].address.volume], other);
  }
  const uint64_t id = other[0].address.volume;
  const auto nodes = cluster.nodes_of(id);
  cluster.blank(nodes[0], stranded[0].object());
  cluster.crash_together({nodes[1], nodes[2]});
  ASSERT_TRUE(eventually([&] {
    const auto now = cluster.nodes_of(id);
    return now[1] != nodes[1] && now[2] != nodes[2];
  }));
  EXPECT_EQ(cluster.copies_of(other[0].object()), std::ssize(nodes) + 2);
  EXPECT_LT(cluster.status()["redundancy"]["tolerates"], 0);
  EXPECT_EQ(fault_of([&] { cluster.read_back(nodes[0], stranded); }), Fault::kRetry);

  // It returns, and has time to sweep before anyone can fetch from it.
  cluster.network.isolate(nodes[1], true);
  cluster.start(nodes[1]);
  std::this_thread::sleep_for(3s);
  cluster.network.isolate(nodes[1], false);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_TRUE(eventually([&] { return !cluster.holds(nodes[1], stranded[0].object()); }));
  cluster.destroy(nodes[0]);
  cluster.destroy(nodes[1]);
  EXPECT_TRUE(cluster.read_back(cluster.any(), stranded));
  EXPECT_TRUE(cluster.read_back(cluster.any(), other));
}

TEST(Repair, OneCopyOutOfReachHoldsUpNoOtherAndIsFetchedWhenItsNodeReturns) { strand_one_object(5); }
TEST(Repair, OneCodedObjectOutOfReachHoldsUpNoOtherAndIsRebuiltWhenANodeReturns) { strand_one_object(6); }

TEST(Repair, AnObjectThatIsLostForGoodDoesNotKeepANodeFromDraining) {
  TestCluster cluster(6);
  cluster.fill(0, 1);
  const Saved segment = cluster.saved[0];
  const auto nodes = cluster.nodes_of(segment.address.volume);
  for (const NodeId node : nodes) cluster.blank(node, segment.object());
  EXPECT_EQ(fault_of([&] { cluster.read_back(0); }), Fault::kRetry);
  act(cluster, "drain", {{"node", nodes[0]}});
  EXPECT_TRUE(eventually([&] { return cluster.status()["nodes"][nodes[0]]["volumes"] == 0; }));
}

TEST(WriteOff, SettlesTheStatusAndFreesDeadNodesButKeepsWhatIsLeft) {
  StorageOptions options = prompt_repair();
  options.sweep_grace = 1s;
  TestCluster cluster(8, options);
  cluster.fill(0, 8);
  const Saved lost = cluster.saved[0];
  const auto nodes = cluster.nodes_of(lost.address.volume);
  // Noted now, since a repair that was planned in time may still pass a slot on, with nothing in it.
  std::set<uint64_t> doomed;
  for (const Saved& one : cluster.saved) {
    if (std::ranges::is_permutation(cluster.nodes_of(one.address.volume), nodes))
      doomed.insert(one.address.volume);
  }
  cluster.crash_together(nodes);
  ASSERT_TRUE(eventually([&] {
    return std::ranges::all_of(
        nodes, [&](NodeId node) { return cluster.status()["nodes"][node]["state"] == "down"; });
  }));
  EXPECT_EQ(fault_of([&] { act(cluster, "write_off", Json::object()); }), Fault::kConflict);
  EXPECT_LT(cluster.status()["redundancy"]["tolerates"], 0);

  for (const NodeId node : nodes) act(cluster, "drain", {{"node", node}});
  act(cluster, "write_off", Json::object());
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 2);
  EXPECT_GT(cluster.status()["redundancy"]["written_off_objects"], 0);
  for (const NodeId node : nodes) act(cluster, "remove_node", {{"node", node}});
  for (const Saved& one : cluster.saved) {
    const bool gone = doomed.contains(one.address.volume);
    EXPECT_EQ(fault_of([&] { EXPECT_TRUE(cluster.read_back(cluster.any(), {one})); }),
              gone ? std::optional(Fault::kConflict) : std::nullopt);
  }

  // A disk turns up after all, and has time to sweep.
  act(cluster, "drain", {{"node", nodes[0]}, {"undo", true}});
  cluster.start(nodes[0]);
  std::this_thread::sleep_for(3s);
  const Json late = act(cluster, "revision", {});
  act(cluster, "write_off", {{"undo", true}});
  EXPECT_EQ(fault_of([&] { act(cluster, "write_off", late); }), Fault::kConflict);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_EQ(cluster.status()["redundancy"]["written_off_objects"], 0);
  cluster.destroy(nodes[0]);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(WriteOff, TheRestOfTheVolumeIsStillRepaired) {
  TestCluster cluster(5, prompt_repair());
  cluster.fill(0, 12);
  const auto lost = std::ranges::find_if(cluster.saved, [](const Saved& one) {
    return tier_of(one.address.volume) == kIndex && one.address.object > 0;
  });
  ASSERT_NE(lost, cluster.saved.end());
  const auto nodes = cluster.nodes_of(lost->address.volume);
  for (const NodeId node : nodes) cluster.blank(node, lost->object());
  EXPECT_EQ(fault_of([&] { cluster.read_back(0); }), Fault::kRetry);
  ASSERT_TRUE(eventually([&] { return cluster.total("fragments_lost") == 3; }));
  act(cluster, "write_off", Json::object());
  EXPECT_TRUE(cluster.healed());
  EXPECT_EQ(cluster.status()["redundancy"]["written_off_objects"], 1);
  EXPECT_EQ(fault_of([&] { cluster.read_back(cluster.any()); }), Fault::kConflict);

  cluster.saved.erase(lost);
  cluster.destroy(nodes[0]);
  cluster.destroy(nodes[1]);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  cluster.destroy(nodes[2]);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

// These nodes are gone for good, and the operator follows the runbook.
void write_off_with(TestCluster& cluster, const std::vector<NodeId>& gone) {
  for (const NodeId node : gone) {
    ASSERT_TRUE(eventually([&] { return cluster.is_down(node); }));
    act(cluster, "drain", {{"node", node}});
  }
  act(cluster, "write_off", Json::object());
  ASSERT_EQ(cluster.status()["redundancy"]["written_off_objects"], 1);
}

TEST(WriteOff, WhatIsLeftMovesAwayFromANodeThatIsRetired) {
  StorageOptions options = TestCluster::quiet();
  options.raw_data_fragments = 2;
  options.raw_parity_fragments = 2;
  TestCluster cluster(10, options);
  cluster.saved = cluster.write_pack(0, 14, 9000);
  cluster.commit(cluster.saved[0].object());
  std::vector<NodeId> failed = cluster.nodes_of(cluster.saved[0].address.volume);
  const NodeId survivor = failed.back();
  failed.pop_back();
  cluster.crash_together(failed);
  write_off_with(cluster, failed);

  act(cluster, "drain", {{"node", survivor}});
  ASSERT_TRUE(eventually([&] { return cluster.status()["nodes"][survivor]["volumes"] == 0; }));
  cluster.destroy(survivor);
  cluster.start(failed[0]);
  act(cluster, "write_off", {{"undo", true}});
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

// What `corrow drain --wait` waits for. The node is then wiped.
void retire(TestCluster& cluster, NodeId node) {
  act(cluster, "drain", {{"node", node}});
  ASSERT_TRUE(eventually([&] {
    if (cluster.status()["nodes"][node]["volumes"] != 0) return false;
    cluster[node].storage.disks();
    return cluster[node].counters["volumes_with_last_spares"] == 0;
  }));
  cluster.destroy(node);
}

// As many holders as the code needs are replaced. Then all that hold the volume are destroyed.
void undo_from_earlier_holders(uint32_t data_fragments, bool retired_first = false) {
  StorageOptions options = prompt_repair();
  options.raw_data_fragments = data_fragments;
  options.raw_parity_fragments = 2;
  TestCluster cluster(12, options);
  cluster.saved = cluster.write_pack(0, 14, 9000);
  const ObjectId pack = cluster.saved[0].object();
  cluster.commit(pack);
  const std::vector earlier(std::from_range,
                            cluster.nodes_of(pack.volume) | std::views::take(data_fragments));
  cluster.crash_together(earlier);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  std::vector<NodeId> gone = cluster.nodes_of(pack.volume);
  cluster.crash_together(gone);
  gone.append_range(earlier);
  write_off_with(cluster, gone);

  for (const NodeId node : earlier) {
    cluster.start(node);
    if (retired_first) retire(cluster, node);
  }
  act(cluster, "write_off", {{"undo", true}});
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  if (!retired_first) cluster.crash_together(earlier);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(WriteOff, AnUndoFindsTheCopyOfAnEarlierHolder) { undo_from_earlier_holders(1); }
TEST(WriteOff, AnUndoFindsTheCodedFragmentsOfEarlierHolders) { undo_from_earlier_holders(2); }
TEST(WriteOff, ASpareCopyMovesAwayFromANodeThatIsRetired) { undo_from_earlier_holders(1, true); }
TEST(WriteOff, SpareFragmentsMoveAwayFromNodesThatAreRetired) { undo_from_earlier_holders(2, true); }

// Its slot says that it has nothing.
TEST(WriteOff, WhatAHoldersOldDiskHasMovesAwayWhenItIsRetired) {
  TestCluster cluster(7, prompt_repair());
  cluster.saved = {cluster.write_segment(0, 100)};
  cluster.commit(cluster.saved[0].object());
  const auto nodes = cluster.nodes_of(cluster.saved[0].address.volume);
  const auto old_disk = cluster.disks[nodes[0]].image();
  cluster.crash_together(nodes);
  for (const NodeId node : nodes) cluster.disks[node].wipe();
  for (const NodeId node : nodes) cluster.start(node);
  write_off_with(cluster, {});

  cluster.crash(nodes[0]);
  cluster.disks[nodes[0]].restore(old_disk);
  cluster.start(nodes[0]);
  retire(cluster, nodes[0]);
  act(cluster, "write_off", {{"undo", true}});
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(WriteOff, WhatADiskBringsToADrainingNodeMovesAwayBeforeItIsRetired) {
  StorageOptions options = prompt_repair();
  options.raw_data_fragments = 1;
  TestCluster cluster(0, options);
  const std::vector<std::string> folders = {"/a", "/b"};
  std::map<NodeId, std::array<std::shared_ptr<FaultyDisk>, 2>> disks;
  for (NodeId node = 0; node < 7; ++node) {
    for (const auto& [folder, disk] : std::views::zip(folders, disks[node]))
      cluster.mounts(node).mount(folder, disk = std::make_shared<FaultyDisk>());
    cluster.listed[node] = std::make_shared<std::vector<std::string>>(folders);
    cluster.start(node);
  }
  cluster.saved = cluster.write_pack(0, 5, 9000);
  cluster.commit(cluster.saved[0].object());
  const auto holders = cluster.nodes_of(cluster.saved[0].address.volume);
  const auto has_the_pack = [&](NodeId node, int bay) {
    return cluster[node].storage.disks()[bay + 1]["stored_bytes"] > 0;
  };
  std::map<NodeId, int> bays;
  for (const NodeId node : holders) bays[node] = has_the_pack(node, 0) ? 0 : 1;
  cluster.crash_together(holders);
  for (const NodeId node : holders) cluster.mounts(node).mount(folders[bays[node]], nullptr);
  for (const NodeId node : holders) cluster.start(node);
  ASSERT_TRUE(eventually([&] { return cluster.status()["redundancy"]["tolerates"] < 0; }));
  write_off_with(cluster, {});

  const auto [node, bay] = *bays.begin();
  act(cluster, "drain", {{"node", node}});
  ASSERT_TRUE(eventually([&] { return cluster.status()["nodes"][node]["volumes"] == 0; }));
  cluster.mounts(node).mount(folders[bay], disks[node][bay]);
  ASSERT_TRUE(eventually([&] { return has_the_pack(node, bay); }));
  retire(cluster, node);
  act(cluster, "write_off", {{"undo", true}});
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(WriteOff, ASpareCopyThatIsDamagedKeepsNeitherItsNodeNorRepairWaiting) {
  TestCluster cluster(9, prompt_repair());
  cluster.saved = {cluster.write_segment(0, 100)};
  const ObjectId segment = cluster.saved[0].object();
  cluster.commit(segment);
  const NodeId earlier = cluster.nodes_of(segment.volume)[0];
  cluster.crash(earlier);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  cluster.start(earlier);
  const auto nodes = cluster.nodes_of(segment.volume);
  cluster.blank(earlier, segment);
  for (const NodeId node : nodes) cluster.blank(node, segment);
  EXPECT_EQ(fault_of([&] { cluster.read_back(cluster.any()); }), Fault::kRetry);
  ASSERT_TRUE(eventually([&] { return cluster.total("fragments_lost") >= 3; }));
  const auto has_former = [&] {
    return std::ranges::any_of(cluster.volume(segment.volume)->slots(), &Slot::has_former);
  };
  ASSERT_TRUE(eventually(has_former));

  write_off_with(cluster, {});
  EXPECT_TRUE(eventually([&] { return !has_former() && cluster.total("repair_jobs_left") == 0; }));
  retire(cluster, earlier);
}

// The slot's former holder is on record, but has nothing to give.
TEST(Repair, AnEarlierHolderIsHeardThoughAnotherWasAskedInVain) {
  TestCluster cluster(8, prompt_repair());
  cluster.saved = {cluster.write_segment(0, 100)};
  const ObjectId segment = cluster.saved[0].object();
  cluster.commit(segment);
  const NodeId earlier = cluster.nodes_of(segment.volume)[0];
  cluster.crash(earlier);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  const auto nodes = cluster.nodes_of(segment.volume);
  for (const NodeId node : nodes) cluster.blank(node, segment);
  for (const NodeId node : nodes) act(cluster, "drain", {{"node", node}});
  ASSERT_TRUE(eventually(
      [&] { return std::ranges::all_of(cluster.volume(segment.volume)->slots(), &Slot::has_former); }));

  cluster.start(earlier);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  cluster.crash(earlier);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(Repair, AFullDiskIsLeftOutOfWritesUntilItHasRoom) {
  TestCluster cluster(5);
  cluster.fill(0, 5);
  cluster.disks[1].set_capacity(1000);
  cluster.fill(0, 5);
  ASSERT_TRUE(eventually([&] { return cluster.status()["nodes"][1]["state"] == "unwritable"; }));
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 2);
  cluster.disks[1].set_capacity(1 << 30);
  EXPECT_TRUE(eventually([&] { return cluster.status()["nodes"][1]["state"] == "up"; }));
  EXPECT_TRUE(cluster.read_back(1));
}

TEST(Repair, AFailedSyncIsNeverCountedAsACopy) {
  TestCluster cluster(5);
  cluster.disks[1].fail_syncs(true);
  cluster.fill(0, 5);
  ASSERT_TRUE(eventually([&] { return cluster.status()["nodes"][1]["state"] == "unwritable"; }));
  for (const NodeId node : cluster.running()) cluster.crash(node);
  for (const Saved& one : cluster.saved) EXPECT_EQ(cluster.copies_of(one.object()), 3);
}

TEST(Repair, TheLongestTimesThatTheSettingsAllowMeanNever) {
  StorageOptions options = TestCluster::quiet();
  options.down_after = options.disk_timeout = options.sweep_grace = 1'000'000'000s;
  std::atomic<bool> draining = false;
  options.note_draining = [&](bool own) { draining = draining || own; };
  TestCluster cluster(6, options);
  cluster.fill(0, 1);
  act(cluster, "drain", {{"node", 5}});
  ASSERT_TRUE(eventually([&] { return draining.load(); }));
  cluster.disks[0].set_capacity(1000);
  ASSERT_TRUE(eventually([&] {
    cluster.fill(1, 1);
    return cluster.status()["nodes"][0]["state"] == "unwritable";
  }));
  EXPECT_TRUE(eventually([&] { return cluster.healed(); }));
}

TEST(Growth, ANewNodeTakesItsShareWhileWritesAndReadsGoOn) {
  StorageOptions options = TestCluster::quiet();
  options.rebalance_pause = 100ms;
  options.sweep_grace = 1s;
  TestCluster cluster(5, options);
  cluster.fill(0, 30);
  cluster.start(5);
  EXPECT_TRUE(eventually([&] {
    cluster.fill(1, 1);
    EXPECT_TRUE(cluster.read_back(2));
    std::this_thread::sleep_for(100ms);
    return cluster[5].counters["repair_bytes_written"] > 0 &&
           cluster[5].counters["index_bytes_stored"] > cluster.total("index_bytes_stored") / 12;
  }));
  EXPECT_EQ(cluster[0].directory.all().size(), 6U);
}

TEST(Growth, OlderSegmentsGetAsManyCopiesAsNewOnes) {
  StorageOptions options = TestCluster::quiet();
  options.rebalance_pause = 100ms;
  TestCluster cluster(7, options);
  for (int i = 0; i < 10; ++i)
    cluster.commit(cluster.saved.emplace_back(cluster.write_segment(0, 100)).object());
  for (NodeId node = 7; node < 12; ++node) cluster.start(node);
  ASSERT_TRUE(eventually([&] {
    EXPECT_EQ(cluster.status()["redundancy"]["degraded_volumes"], 0);
    return cluster.status()["redundancy"]["tolerates"] == 3;
  }));
  std::vector<NodeId> nodes = cluster.nodes_of(cluster.saved[0].address.volume);
  nodes.pop_back();
  cluster.crash_together(nodes);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
}

TEST(Growth, FurtherCopiesTakeNoRoomOnWellFilledDisks) {
  StorageOptions options = TestCluster::quiet();
  options.rebalance_pause = 100ms;
  TestCluster cluster(11, options);
  for (int i = 0; i < 44; ++i) cluster.commit(cluster.write_segment(i % 2, 20'000).object());
  for (const NodeId node : cluster.running()) {
    const int64_t capacity = cluster[node].counters["index_bytes_stored"] * 7 / 4;
    cluster.disks[node].set_capacity(capacity);
    ASSERT_TRUE(eventually([&] { return cluster[node].storage.disks()[0]["capacity_bytes"] == capacity; }));
  }
  cluster.start(11);
  ASSERT_TRUE(eventually([&] { return cluster[11].counters["index_bytes_stored"] > 100'000; }));
  cluster.catalog.sync();
  all_volumes(cluster.catalog)([](uint64_t, const VolumePtr& volume) {
    EXPECT_TRUE(volume->slots_size() == 3 || volume->slots(3).node() == 11);
  });
}

TEST(Growth, ALateOrderDoesNotOverruleItsOpposite) {
  TestCluster cluster(7);
  const auto order = [&](NodeId node, bool undo) {
    Json request = act(cluster, "revision", {});
    request.update({{"node", node}, {"undo", undo}});
    return request;
  };
  const auto outcome = [&](const Json& request) { return fault_of([&] { act(cluster, "drain", request); }); };
  const Json late = order(3, false);
  const Json other = order(4, false);
  EXPECT_EQ(outcome(order(3, true)), std::nullopt);  // Though there is nothing to undo yet.
  EXPECT_EQ(outcome(late), Fault::kConflict);

  const Json late_undo = order(4, true);
  EXPECT_EQ(outcome(other), std::nullopt);
  EXPECT_EQ(outcome(other), std::nullopt);
  EXPECT_EQ(outcome(late_undo), Fault::kConflict);
  EXPECT_EQ(cluster.status()["nodes"][3]["state"], "up");
  EXPECT_EQ(cluster.status()["nodes"][4]["state"], "draining");
  EXPECT_EQ(outcome({{"node", 3}, {"revision", 1'000'000'000}}), Fault::kInput);
}

TEST(Growth, ADrainedNodeCanBeRemovedWithNoLossOfRedundancy) {
  TestCluster cluster(6);
  cluster.fill(0, 12);
  const Json node = {{"node", 3}};
  EXPECT_EQ(fault_of([&] { act(cluster, "remove_node", node); }), Fault::kConflict);
  act(cluster, "drain", node);
  EXPECT_EQ(fault_of([&] { act(cluster, "drain", {{"node", 4}}); }), Fault::kConflict);
  EXPECT_EQ(fault_of([&] { act(cluster, "drain", {{"node", 9}}); }), Fault::kInput);
  ASSERT_TRUE(eventually([&] {
    cluster.fill(0, 1);
    EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 2);
    return cluster.status()["nodes"][3]["volumes"] == 0;
  }));
  cluster.destroy(3);
  ASSERT_TRUE(eventually([&] { return cluster.healed(); }));
  act(cluster, "remove_node", node);
  EXPECT_EQ(cluster.status()["nodes"].size(), 5U);
  cluster.destroy(0);
  cluster.destroy(1);
  EXPECT_TRUE(cluster.read_back(2));
}

}  // namespace
}  // namespace corrow::cluster
