#include "base/no_room.h"
#include "membership/calls.h"
#include "test_cluster.h"
#include "volumes/holder.h"

namespace corrow::cluster {
namespace {

int64_t bytes_in(const std::vector<Saved>& saved, Tier tier) {
  int64_t bytes = 0;
  for (const Saved& one : saved) bytes += tier_of(one.address.volume) == tier ? one.bytes.size() : 0;
  return bytes;
}

TEST(ReadWrite, EveryNodeReadsWhatAnyWrote) {
  TestCluster cluster(5);
  for (const NodeId node : cluster.running()) cluster.fill(node, 2);
  for (const NodeId node : cluster.running()) EXPECT_TRUE(cluster.read_back(node));
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 2);
  EXPECT_GE(cluster.total("raw_bytes_stored"), 3 * bytes_in(cluster.saved, kRaw));
  EXPECT_GE(cluster.total("index_bytes_stored"), 3 * bytes_in(cluster.saved, kIndex));
}

TEST(ReadWrite, AReadTouchesJustItsOwnBytes) {
  TestCluster cluster(5);
  cluster.fill(0, 1);
  const Saved& record = cluster.saved.back();
  EXPECT_TRUE(cluster.read_back(cluster.nodes_of(record.address.volume)[1], {record}));
  EXPECT_EQ(cluster.total("raw_bytes_read"), record.bytes.size());
  EXPECT_EQ(cluster.total("raw_records_read"), 1);
}

TEST(ReadWrite, ALargeSegmentCrossesInParts) {
  TestCluster cluster(5);
  cluster.saved = {cluster.write_segment(0, 2 * kCallBytes + 5), cluster.write_segment(0, 0)};
  for (const Saved& one : cluster.saved) ASSERT_EQ(cluster.commit(one.object()), Commit::kDone);
  for (const NodeId node : cluster.running()) EXPECT_TRUE(cluster.read_back(node));
}

TEST(ReadWrite, WhatWasWrittenSurvivesAPowerCutEverywhereAndTwoDisks) {
  TestCluster cluster(5);
  cluster.fill(0, 5);
  for (NodeId node = 0; node < 5; ++node) cluster.crash(node);
  for (NodeId node = 2; node < 5; ++node) cluster.start(node);
  EXPECT_TRUE(cluster.read_back(2));
}

TEST(ReadWrite, BothGoOnPastTwoSilentNodesThatTheCatalogTakesToBeUp) {
  for (const NodeId nodes : {5, 12}) {
    TestCluster cluster(nodes);
    cluster.fill(0, 5);
    cluster.network.isolate(1, true);
    cluster.network.isolate(2, true);
    cluster.fill(0, 5);
    EXPECT_TRUE(cluster.read_back(3));
  }
}

TEST(ReadWrite, ACodedWriteThatNeedsASlowNodeTakesTheLeastSlow) {
  TestCluster cluster(12);
  Health& health = cluster[0].peers.health();
  for (const NodeId node : {9, 10, 11}) health.overdue(node, Work::kWrite, node == 10 ? 10s : 20s);
  // Nothing else is late, however busy this machine is.
  for (int write = 0; write < 5; ++write) {
    for (int part = 0; part < 31; ++part) health.learn(Work::kWrite, 1s);
    std::vector<NodeId> nodes = cluster.nodes_of(cluster.write_pack(0, 14, 100)[0].address.volume);
    std::ranges::sort(nodes);
    EXPECT_EQ(nodes, (std::vector<NodeId>{0, 1, 2, 3, 4, 5, 6, 7, 8, 10}));
  }
}

TEST(ReadWrite, ANodeThatIsCutOffRefusesAReadWithoutWaitingForItsCalls) {
  TestCluster cluster(5);
  cluster.saved = {cluster.write_segment(0, 100)};
  cluster.commit(cluster.saved[0].object());
  cluster.sync();
  const auto holders = cluster.nodes_of(cluster.saved[0].address.volume);
  NodeId reader = 0;
  while (std::ranges::contains(holders, reader)) ++reader;
  cluster.network.isolate(reader, true);
  cluster[reader].kv.cut(true);
  const auto error = error_of([&] { cluster.read_back(reader); });
  // Once its calls had timed out, it would have blamed the catalog.
  EXPECT_TRUE(error && std::string_view(error->what()).contains("too many of its holders"));
}

TEST(ReadWrite, AWriteIsRefusedRatherThanMadeWithLessRedundancy) {
  TestCluster cluster(5);
  for (const NodeId node : {2, 3, 4}) cluster.crash(node);
  EXPECT_EQ(fault_of([&] { cluster.write_segment(0, 10); }), Fault::kRetry);
}

TEST(ReadWrite, APersistentWriteSitsOutAnOutageUnlessItsCallerHasGone) {
  TestCluster cluster(5);
  for (const NodeId node : {2, 3, 4}) cluster.crash(node);
  int failures = 0;
  Persistence persistence{.most_tries = 1000, .retry_for = 1min, .gone = [&] { return ++failures == 3; }};
  EXPECT_EQ(fault_of([&] { cluster.write_segment(0, 10, persistence); }), Fault::kRetry);
  EXPECT_EQ(failures, 3);

  persistence.gone = [&] {
    if (++failures == 15) cluster.start(2);
    return false;
  };
  cluster.saved = {cluster.write_segment(0, 10, persistence)};
  EXPECT_GE(failures, 15);
}

TEST(ReadWrite, EvenAPersistentWriteIsToldAtOnceThatTheDisksAreFull) {
  TestCluster cluster(5);
  for (const NodeId node : {2, 3, 4}) cluster.disks[node].set_capacity(1000);
  const auto error =
      error_of([&] { cluster.write_segment(0, 2000, {.most_tries = INT_MAX, .retry_for = 1min}); });
  ASSERT_TRUE(error);
  EXPECT_EQ(error->fault(), Fault::kRetry);
  EXPECT_TRUE(
      std::string_view(error->what()).starts_with("the disks are full or failing on 3 of the 5 nodes"))
      << error->what();
  cluster.disks[2].set_capacity(1 << 30);
  EXPECT_TRUE(eventually([&] { return !fault_of([&] { cluster.write_segment(0, 2000); }); }));
}

TEST(ReadWrite, TwelveNodesCodeRawRecordsAndSurviveThreeLosses) {
  TestCluster cluster(12);
  cluster.saved = cluster.write_pack(0, 1000, 4000);
  ASSERT_EQ(cluster.commit(cluster.saved[0].object()), Commit::kDone);
  EXPECT_LT(cluster.total("raw_bytes_stored"), 1.45 * bytes_in(cluster.saved, kRaw));
  EXPECT_EQ(cluster.status()["redundancy"]["tolerates"], 3);

  const auto nodes = cluster.nodes_of(cluster.saved[0].address.volume);
  for (const int slot : {0, 3, 8}) cluster.destroy(nodes[slot]);
  EXPECT_TRUE(cluster.read_back(cluster.any()));
  cluster.destroy(nodes[1]);
  EXPECT_EQ(fault_of([&] { cluster.read_back(cluster.any()); }), Fault::kRetry);
}

TEST(ReadWrite, ARebuildPassesOverARottenFragment) {
  TestCluster cluster(12);
  cluster.saved = cluster.write_pack(0, 60, 4000);
  const ObjectId pack = cluster.saved[0].object();
  ASSERT_EQ(cluster.commit(pack), Commit::kDone);
  const auto nodes = cluster.nodes_of(pack.volume);
  cluster.destroy(nodes[0]);
  for (const int slot : {1, 7}) {
    cluster.flip(nodes[slot], pack, 99);
  }
  EXPECT_TRUE(cluster.read_back(nodes[6]));
}

// Twelve nodes with long fragments, whose checksums lie far from most records.
class Rebuilding : public testing::Test {
 protected:
  Rebuilding() {
    for (int packs = 0; packs < 6; ++packs) {
      // No write or read is late, however busy this machine is.
      for (auto [node, part] : std::views::cartesian_product(cluster_.running(), std::views::iota(0, 31))) {
        for (const Work work : {Work::kWrite, Work::kRead}) cluster_[node].peers.health().learn(work, 10s);
      }
      const std::vector<Saved> pack = cluster_.write_pack(0, 140, 4000);
      cluster_.commit(pack[0].object());
      const auto first =
          std::ranges::find(pack, kLost, [](const Saved& one) { return one.address.fragment; });
      lost_.push_back(
          *std::ranges::max_element(first, first + 5, {}, [](auto& one) { return one.bytes.size(); }));
      cluster_.saved.append_range(pack);
    }
    nodes_ = cluster_.nodes_of(lost_[0].address.volume);
    cluster_.destroy(nodes_[kLost]);
    cluster_.sync();
  }

  // A node that is short of processor time may seem silent, and be gone round. So it has several tries.
  bool costs(int64_t reads, const std::vector<Saved>& records) {
    return eventually([&] {
      const int64_t before = cluster_.total("raw_disk_reads");
      EXPECT_TRUE(cluster_.read_back(nodes_[0], records));
      return cluster_.total("raw_disk_reads") - before == reads;
    });
  }

  static constexpr uint32_t kLost = 6;
  TestCluster cluster_{12};
  std::vector<Saved> lost_;  // One of each pack.
  std::vector<NodeId> nodes_;
};

TEST_F(Rebuilding, TakesSevenReadsForARecord) {
  for (const Saved& record : lost_) EXPECT_TRUE(costs(7, {record}));
}

TEST_F(Rebuilding, GivesZerosForWhatLiesPastTheEndOfAShorterFragment) {
  EXPECT_TRUE(cluster_.read_back(nodes_[0]));
  EXPECT_EQ(cluster_.total("fragments_lost"), 0);
}

TEST_F(Rebuilding, FindsTheRottenSharesAmongThoseThatWereNotChecked) {
  for (const auto& [pack, record] : std::views::enumerate(lost_)) {
    for (const int64_t slot : {pack, 7 + pack % 3})
      cluster_.flip(nodes_[slot], record.object(), FragmentFile::kHeader + record.address.offset);
    EXPECT_TRUE(cluster_.read_back(nodes_[0], {record}));
  }
  EXPECT_TRUE(eventually([&] { return cluster_.total("fragments_lost") > 0; }));
}

TEST_F(Rebuilding, PrefersTheDisksThatHaveNothingElseToRead) {
  std::vector<Saved> wanted(std::from_range, cluster_.saved | std::views::filter([](const Saved& one) {
                                               return one.address.fragment != kLost;
                                             }));
  wanted.append_range(lost_);
  const auto read_by_parity = [&] {
    int64_t bytes = 0;
    for (const NodeId node : nodes_ | std::views::drop(7)) bytes += cluster_[node].counters["raw_bytes_read"];
    return bytes;
  };
  EXPECT_TRUE(eventually([&] {
    const int64_t before = read_by_parity();
    EXPECT_TRUE(cluster_.read_back(nodes_[0], wanted));
    return read_by_parity() - before == 3 * bytes_in(lost_, kRaw);
  }));
}

// A large fetch's time, if four holders are silent and the others take `delay` for each read.
Duration fetch_around_four(Duration delay) {
  StorageOptions options = TestCluster::quiet();
  options.down_after = 1h;
  options.raw_data_fragments = options.raw_parity_fragments = 4;
  TestCluster cluster(10, options);
  do cluster.saved = cluster.write_pack(0, 300, 40'000);
  while (cluster.commit(cluster.saved[0].object()) == Commit::kSealed ||
         cluster.volume(cluster.saved[0].address.volume)->data_fragments() == 1);
  const std::vector<NodeId> holders = cluster.nodes_of(cluster.saved[0].address.volume);
  cluster.sync();
  for (const NodeId node : std::span(holders).last(4)) {
    Transport& own = *cluster[node].transport;
    own.serve(std::string(kBulkReadMethod),
              [&own, node, delay](const Bytes& request, const std::stop_token& abandoned) {
                sleep_for(delay, abandoned);
                return own.start_call(node, kReadMethod, request, 1min).get().value_or(Bytes());
              });
  }
  const auto start = Clock::now();
  for (const NodeId node : std::span(holders).first(4)) cluster.network.isolate(node, true);
  EXPECT_TRUE(cluster.read_back(holders.back()));
  return Clock::now() - start;
}

TEST(ReadWrite, UnderLoadALargeFetchRebuildsAroundAFourthHolderOnlyAfterALongSilence) {
  EXPECT_GE(fetch_around_four(1s), 4s);
}

TEST(ReadWrite, ButSoonIfAllOthersHaveLongAnswered) {
  // A busy machine may hold up some tries.
  EXPECT_TRUE(eventually([] { return fetch_around_four(0s) < 4s; }));
}

TEST(ReadWrite, ButAroundAWholeRackAtOnce) {
  constexpr NodeId kRacks = 6;
  StorageOptions options = TestCluster::quiet();
  options.down_after = 1h;
  options.raw_data_fragments = 4;
  options.raw_parity_fragments = 2;
  Duration quickest = 1h;
  // A busy machine may hold up one try.
  for (int tries = 0; tries < 3 && quickest >= 4s; ++tries) {
    TestCluster cluster(4 * kRacks, options, kRacks);
    std::set<NodeId> needed;
    for (NodeId via = 0; needed.size() < 4; via = (via + 1) % (4 * kRacks)) {
      const std::vector<Saved> pack = cluster.write_pack(via, 100, 40'000);
      if (cluster.commit(pack[0].object()) == Commit::kSealed) continue;
      if (cluster.volume(pack[0].address.volume)->data_fragments() == 1) continue;
      const std::vector<NodeId> holders = cluster.nodes_of(pack[0].address.volume);
      for (const NodeId node : std::span(holders).first(options.raw_data_fragments)) {
        if (node % kRacks == 1 && needed.insert(node).second) cluster.saved.append_range(pack);
      }
    }
    cluster.sync();
    const auto start = Clock::now();
    for (const NodeId node : needed) cluster.network.isolate(node, true);
    EXPECT_TRUE(cluster.read_back(0));
    quickest = std::min(quickest, Clock::now() - start);
  }
  EXPECT_LT(quickest, 4s);  // When any silent holder is passed over.
}

TEST(ReadWrite, OnlyASmallFetchPutsItsReadsInTheDisksQueueAtOnceAndNotTooMany) {
  TestCluster cluster(5);
  const std::vector<Saved> pack = cluster.write_pack(0, 1300, 9000);
  cluster.commit(pack[0].object());
  const NodeId holder = cluster.nodes_of(pack[0].address.volume)[0];
  cluster.sync();
  const auto prefetches = [&](size_t count, bool bulk, size_t stride = 40) {
    std::vector<Address> addresses;
    std::vector<Bytes> got;
    for (const Saved& one : pack | std::views::filter([](auto& each) { return !each.bytes.empty(); }) |
                                std::views::stride(stride) | std::views::take(count)) {
      addresses.push_back(one.address);
      got.push_back(one.bytes);
    }
    cluster[holder].storage.reader().read_many(addresses, std::vector<std::span<char>>(std::from_range, got),
                                               {bulk});
    return cluster.disks[holder].prefetches.exchange(0);
  };
  EXPECT_EQ(prefetches(5, false), 5);
  EXPECT_EQ(prefetches(30, false), 16);
  EXPECT_EQ(prefetches(5, true), 0);
  EXPECT_EQ(prefetches(2, false, 1), 1);
  EXPECT_EQ(prefetches(30, false, 2), 1);
}

TEST(ReadWrite, PacksStayCodedWhileNodesAreSilentForLessThanAWriteWouldWait) {
  // Node 0 asks others about its address soon after its start, and any answer would rightly end a silence.
  TestCluster cluster(0);
  for (NodeId node = 1; node < 12; ++node) cluster.start(node);
  for (const NodeId node : {1, 2, 3}) cluster.network.isolate(node, true);
  cluster.start(0);
  Health& health = cluster[0].peers.health();
  for (int part = 0; part < 31; ++part) health.learn(Work::kWrite, 1s);
  for (const NodeId node : {1, 2, 3}) {
    health.call_started(node);
    health.call_ended(node, 0s, false, false);
    ASSERT_TRUE(health.standing(node, Work::kWrite).silent);
  }
  EXPECT_EQ(cluster[0].storage.writer().data_fragments(), 7);
  EXPECT_TRUE(eventually([&] { return cluster[0].storage.writer().data_fragments() == 1; }));
}

TEST(ReadWrite, OnlyAnUrgentWriteLeavesASlowNode) {
  struct Outcome {
    bool met, kept, moved;
  };
  const auto write_twice = [](bool urgent) {
    std::atomic<bool> met = false;  // Outlives the handlers.
    TestCluster cluster(5);
    const uint64_t incarnation = cluster[4].catalog.view().get<Member>(member_key(4))->incarnation();
    for (const std::string_view method : {kPutMethod, kPutPatientMethod}) {
      cluster[4].peers.serve(std::string(method),
                             [&met, incarnation](const Bytes&, const std::stop_token& abandoned) {
                               met = true;
                               sleep_for(800ms, abandoned);
                               return std::to_string(incarnation);
                             });
    }
    bool kept = false;
    for (int write = 0; write < 2; ++write) {
      const Saved saved = cluster.write_segment(0, 100, {.urgent = urgent});
      kept |= std::ranges::contains(cluster.nodes_of(saved.address.volume), 4);
    }
    return Outcome{met, kept, cluster.total("writes_moved") > 0};
  };
  const Outcome patient = write_twice(false);
  EXPECT_TRUE(patient.met && patient.kept);
  EXPECT_FALSE(patient.moved);
  EXPECT_TRUE(eventually([&] {
    const Outcome urgent = write_twice(true);
    return urgent.met && urgent.moved && !urgent.kept;
  }));
}

TEST(ReadWrite, APatientWriteWaitsForRoomAndAnUrgentOneNeedsNone) {
  std::atomic<bool> full = true;
  std::atomic<int> refused = 0;
  TestCluster cluster(5);
  for (const NodeId node : cluster.running()) {
    Peers& peers = cluster[node].peers;
    peers.serve(std::string(kPutPatientMethod), [&, node](const Bytes& request, const std::stop_token&) {
      if (!full) return peers.start_call(node, kPutMethod, request, 1min).get().value();
      ++refused;
      throw no_room();
    });
  }
  auto load = std::async(std::launch::async, [&] {
    return cluster.write_segment(0, 2 * kCallBytes + 5, {.most_tries = 1, .urgent = false});
  });
  EXPECT_TRUE(eventually([&] { return refused > 12; }));  // Two parts to three nodes, more than twice.
  cluster.saved = {cluster.write_segment(1, 100)};
  full = false;
  cluster.saved.push_back(load.get());
  for (const Saved& one : cluster.saved) ASSERT_EQ(cluster.commit(one.object()), Commit::kDone);
  EXPECT_TRUE(cluster.read_back(2));
}

TEST(ReadWrite, AWriteLeavesANodeThatNeverHasRoom) {
  TestCluster cluster(5);
  cluster[4].peers.serve(std::string(kPutMethod),
                         [](const Bytes&, const std::stop_token&) -> Bytes { throw no_room(); });
  // One of several parts leaves no mere laggard, so its patience must run out.
  for (int write = 0; write < 2; ++write) {
    const Saved saved = cluster.write_segment(0, kCallBytes + 5);
    EXPECT_FALSE(std::ranges::contains(cluster.nodes_of(saved.address.volume), 4));
  }
  EXPECT_GT(cluster.total("writes_moved"), 0);
}

TEST(ReadWrite, ASessionGoesElsewhereForWhatIsRottenOrNotItsOwn) {
  TestCluster cluster(5);
  cluster.fill(0, 3);
  const ObjectId segment = cluster.saved[0].object();
  const NodeId rotten = cluster.nodes_of(segment.volume)[0];
  cluster.flip(rotten, segment, 500);
  for (const NodeId node : cluster.running()) {
    const auto session = cluster[node].storage.reader().session();
    for (const Saved& one : cluster.saved) {
      Bytes got(one.bytes.size(), '?');
      session->read(one.address, got);
      EXPECT_TRUE(got == one.bytes);
    }
  }
}

TEST(ReadWrite, EachOfTheRangesThatAreReadTogetherIsChecked) {
  TestCluster cluster(5);
  cluster.fill(0, 1);
  const Saved& segment = cluster.saved[0];
  cluster.flip(cluster.nodes_of(segment.address.volume)[0], segment.object(), 5500);
  std::vector<Address> ranges;
  for (const uint32_t offset : {1000, 5000, 6000})
    ranges.push_back({segment.address.volume, segment.address.object, 0, offset, 1000,
                      checksum(segment.bytes.substr(offset, 1000))});
  for (const NodeId node : cluster.running()) {
    Bytes got(6000, '?');
    cluster[node].storage.reader().session()->read_together(ranges, got);
    EXPECT_TRUE(got.starts_with(segment.bytes.substr(1000, 1000)));
    EXPECT_TRUE(got.ends_with(segment.bytes.substr(5000, 2000)));
  }
}

TEST(ReadWrite, ASessionSetsTheDiskReadingAheadOfShortSkips) {
  TestCluster cluster(5);
  const Saved segment = cluster.write_segment(0, 5 << 20);
  ASSERT_NE(cluster.commit(segment.object()), Commit::kSealed);
  const NodeId holder = cluster.nodes_of(segment.address.volume)[0];
  cluster[holder].catalog.sync();
  auto prefetches = [&](uint32_t stride) {
    const auto session = cluster[holder].storage.reader().session();
    Bytes got(4096, '?');
    for (uint32_t offset = 0; offset < 4 << 20; offset += stride) {
      const std::string_view wanted = std::string_view(segment.bytes).substr(offset, got.size());
      session->read_together(
          {{{segment.address.volume, segment.address.object, 0, offset, 4096, checksum(wanted)}}}, got);
      EXPECT_TRUE(got == wanted);
    }
    return cluster.disks[holder].prefetches.exchange(0);
  };
  EXPECT_EQ(prefetches(4096), 0);
  EXPECT_EQ(prefetches(64 << 10), 4);
  EXPECT_EQ(prefetches(500 << 10), 0);
}

TEST(ReadWrite, AnAddressMustNameCommittedBytes) {
  TestCluster cluster(5);
  Saved record = cluster.write_segment(0, 100);
  EXPECT_EQ(fault_of([&] { cluster.read_back(1, {record}); }), Fault::kInput);
  ASSERT_EQ(cluster.commit(record.object()), Commit::kDone);
  record.address.fragment = 1;
  EXPECT_EQ(fault_of([&] { cluster.read_back(1, {record}); }), Fault::kInput);
  record.address.fragment = 0;
  record.address.checksum ^= 1;
  EXPECT_EQ(fault_of([&] { cluster.read_back(1, {record}); }), Fault::kRetry);
}

TEST(ReadWrite, AReaderNeedsNoCatalogQuorum) {
  TestCluster cluster(5);
  cluster.fill(0, 5);
  cluster.sync();
  cluster[0].kv.cut(true);
  cluster.crash(1);
  EXPECT_TRUE(cluster.read_back(0));
}

}  // namespace
}  // namespace corrow::cluster
