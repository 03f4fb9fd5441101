#include "volumes/holder.h"

#include "base/plain.h"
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
  holder.serve(std::string(kIsBusyMethod), [=](const Bytes&, const std::stop_token&) {
    ++*questions;
    return Bytes(*busy ? "busy" : "");
  });
  // It answers later than any budget would wait, and only if it is busy.
  holder.serve(std::string(kReadMethod), [=](const Bytes&, const std::stop_token& abandoned) {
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

}  // namespace
}  // namespace corrow::cluster
