#include "volumes/holder.h"

#include "base/plain.h"
#include "membership/calls.h"
#include "test_cluster.h"

namespace corrow::cluster {
namespace {

// A request with a few bytes changed or its end cut off, as a node of another version might send.
Bytes mangled(Bytes request, std::mt19937& random) {
  for (unsigned changes = 1 + random() % 3; changes > 0; --changes) {
    request[random() % request.size()] = static_cast<char>(random() % 4 ? random() % 3 : 255);
  }
  if (random() % 4 == 0) request.resize(random() % request.size());
  return request;
}

TEST(Holder, MalformedRequestsAreRefusedOrHarmless) {
  TestCluster cluster(5);
  cluster.fill(0, 1);
  const Address& address = cluster.saved[0].address;
  const NodeId holder = cluster.nodes_of(address.volume)[0];
  const Range range{{address.volume, address.object}, 0, 100, 0, Range::kRebuild};
  const PutHeader header{{address.volume ^ 0xf0f0f0f0f0f0f0f0, 0}, 5, 0};
  const Bytes read(bytes_of(std::span(&range, 1)));
  const Bytes put = Bytes(bytes_of(std::span(&header, 1))) + "hello";
  cluster.disks[holder].set_capacity(64 << 20);

  std::mt19937 random(1);
  int refused = 0;
  for (int round = 0; round < 1000; ++round) {
    const std::string_view method = round % 2 ? kReadMethod : kPutMethod;
    refused +=
        !cluster[holder].peers.start_call(holder, method, mangled(round % 2 ? read : put, random), 30s).get();
  }
  EXPECT_GT(refused, 200);
  EXPECT_EQ(cluster.total("fragments_lost"), 0);
  EXPECT_TRUE(cluster.read_back(holder));
}

// The right size with the wrong bytes, or any size.
Bytes malformed_reply(const Bytes& request, const std::stop_token&) {
  std::vector<Range> ranges(request.size() / sizeof(Range));
  std::ranges::copy(request, room_in(std::span(ranges)).begin());
  size_t size = 0;
  for (const Range& range : ranges) size += range.length + sizeof(Outcome);
  const unsigned kind = random_id() % 3;
  return kind == 0 ? Bytes(size, 0) : random_bytes(kind == 1 ? size : random_id() % (2 * size));
}

TEST(Holder, AMalformedReplyNeverBecomesAnAnswer) {
  TestCluster cluster(5);
  do {
    cluster.saved = cluster.write_pack(0, 10, 5000);
  } while (cluster.commit(cluster.saved[0].object()) == Commit::kSealed);
  const auto holders = cluster.nodes_of(cluster.saved[0].address.volume);
  NodeId reader = 0;
  while (std::ranges::contains(holders, reader)) ++reader;
  for (const NodeId node : holders) cluster[node].peers.serve(std::string(kReadMethod), malformed_reply);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(fault_of([&] { cluster.read_back(reader); }), Fault::kRetry);
  }
  cluster.crash(holders[0]);
  cluster.start(holders[0]);
  EXPECT_TRUE(cluster.read_back(reader));
}

TEST(Holder, ALateCallIsHedgedUnlessItsDiskIsMerelyBusy) {
  TestCluster cluster(12);
  cluster.saved = cluster.write_pack(0, 14, 5000);
  cluster.commit(cluster.saved[0].object());
  const auto holders = cluster.nodes_of(cluster.saved[0].address.volume);
  const Saved record = cluster.saved[0];
  const NodeId reader = holders.back();
  Peers& holder = cluster[holders[record.address.fragment]].peers;
  const auto questions = std::make_shared<std::atomic<int>>();
  const auto busy = std::make_shared<std::atomic<bool>>(true);
  const auto read = std::make_shared<std::atomic<ReadName>>();
  holder.serve(std::string(kIsBusyMethod), [=](const Bytes&, const std::stop_token&) {
    ++*questions;
    return *busy ? busy_reply(std::array{read->load()}) : Bytes();
  });
  // It answers later than any budget would wait, and only if it is busy.
  holder.serve(std::string(kReadMethod), [=](const Bytes& request, const std::stop_token& abandoned) {
    *read = checksum(request);
    sleep_for(600ms, abandoned);
    while (!*busy && sleep_for(10ms, abandoned)) continue;
    return record.bytes + Bytes(sizeof(Outcome), 0);
  });
  const auto rebuilds = [&] {
    const int64_t before = cluster.total("rebuilt_bytes");
    EXPECT_TRUE(cluster.read_back(reader, {record}));
    return cluster.total("rebuilt_bytes") > before;
  };
  // On a busy machine the answer to a question may itself be late.
  EXPECT_TRUE(eventually([&] { return !rebuilds(); }));
  EXPECT_GT(*questions, 1);
  *busy = false;
  EXPECT_TRUE(rebuilds());
}

// A coded record, whose holder has one disk for the index and one for raw records. Each read takes 10 ms.
class BusyHolder : public testing::Test {
 protected:
  BusyHolder() {
    cluster_.options.disk_timeout = cluster_.options.down_after = 1h;
    for (NodeId node = 0; node < 12; ++node) {
      cluster_.mounts(node).mount("data", index_disks_[node] = std::make_shared<FaultyDisk>());
      cluster_.mounts(node).mount("/raw", raw_disks_[node] = std::make_shared<FaultyDisk>());
      cluster_.listed[node] = std::make_shared<std::vector<std::string>>(1, "/raw");
      cluster_.start(node);
    }
    while (holder_ == reader_) {
      cluster_.saved.clear();
      cluster_.fill(0, 1);
      const auto holders = cluster_.nodes_of(segment().volume);
      for (const Saved& one : cluster_.saved | std::views::drop(1)) {
        const auto nodes = cluster_.nodes_of(one.address.volume);
        const NodeId node = nodes[one.address.fragment];
        if (nodes.size() < 10 || one.bytes.empty() || node == reader_ ||
            !std::ranges::contains(holders, node))
          continue;
        record_ = one;
        holder_ = node;
      }
      cluster_.crash(0);  // It then opens new volumes.
      cluster_.start(0);
    }
    index_disks_[holder_]->read_time = raw_disks_[holder_]->read_time = 10ms;
  }
  ~BusyHolder() override { raw_disks_[holder_]->set_state(FaultyDisk::kSound); }

  const Address& segment() const { return cluster_.saved[0].address; }

  // The holder always has this many other reads of the object to make.
  void keep_busy(const Address& object, Range::Purpose purpose, int reads) {
    const Range range{{object.volume, object.object, object.fragment}, 0, 1, 0, purpose};
    work_ = std::jthread([&peers = cluster_[holder_].peers, range, reads](const std::stop_token& stop) {
      Calls calls(peers);
      for (size_t due = reads; !stop.stop_requested(); due = calls.wait(10ms).size()) {
        while (due-- > 0)
          calls.start(0, peers.self(), kBulkReadMethod, Bytes(bytes_of(std::span(&range, 1))), 1min);
      }
    });
  }

  // For how long a read of the record was taken to be in a queue.
  Duration time_excused(bool bulk) {
    Bytes got(record_.bytes.size(), '?');
    const auto start = Clock::now();
    auto excused_until = start;
    cluster_[reader_].storage.reader().read_many({&record_.address, 1}, std::array{std::span(got)},
                                                 {bulk, [&] { excused_until = Clock::now(); }});
    EXPECT_EQ(got, record_.bytes);
    return excused_until - start;
  }

  // A read may also go round its holder at once, if an answer to a ping or a question is late.
  void expect_only_a_short_excuse() {
    Duration excused{};
    EXPECT_TRUE(eventually([&] { return (excused = time_excused(false)) > 100ms; }));
    EXPECT_LT(excused, 5s);
  }

  TestCluster cluster_{0};
  std::map<NodeId, std::shared_ptr<FaultyDisk>> index_disks_, raw_disks_;
  Saved record_;
  const NodeId reader_ = 1;
  NodeId holder_ = reader_;
  std::jthread work_;
};

TEST_F(BusyHolder, DoesNotExcuseACallThatWasLost) {
  cluster_[holder_].peers.serve(std::string(kReadMethod), [](const Bytes&, const std::stop_token& abandoned) {
    sleep_for(1min, abandoned);
    return Bytes();
  });
  keep_busy(record_.address, Range::kRebuild, 20);
  expect_only_a_short_excuse();
}

TEST_F(BusyHolder, DoesNotExcuseACallThatIsStuckAtAnotherDisk) {
  keep_busy(segment(), Range::kRepair, 20);
  raw_disks_[holder_]->set_state(FaultyDisk::kHanging);
  expect_only_a_short_excuse();
}

TEST_F(BusyHolder, ExcusesACallForAsLongAsItIsInTheQueue) {
  keep_busy(record_.address, Range::kRebuild, 300);
  EXPECT_TRUE(eventually([&] { return time_excused(true) > 1s; }));
}

}  // namespace
}  // namespace corrow::cluster
