#include <gtest/gtest.h>

#include "etcd/client.h"
#include "etcd/parking.h"
#include "support/errors.h"
#include "test_members.h"

namespace corrow::etcd {
namespace {

// No label of a name can be this long, so a resolver fails without asking anyone.
const std::string kGoneName = std::string(70, 'x') + ".invalid";

class GoneName : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(follow({0, 1, 2, 3, 4})); }

  bool follow(const std::vector<NodeId>& nodes) {
    return eventually([&] { return members[0].status()["following"] == Json(nodes); });
  }
  Seat seat_of(NodeId node) {
    std::vector<Seat> seats;
    client.call([&](Link& member, Context&) { seats = client.read_seats(member, 1s); });
    const auto found = std::ranges::find(seats, node, &Seat::node);
    return found == seats.end() ? Seat() : *found;
  }
  void lose_machine_and_name(NodeId node) {
    const Seat seat = seat_of(node);
    members.stop(node);
    NodeAddress address = members.directory.find(node).value();
    address.host = kGoneName;
    members.directory.add(address);
    // Until this lands the seat seems to be no node's, but five voters drop nobody.
    ASSERT_TRUE(
        eventually([&] { return !fault_of([&] { set_address(client.link(0), seat, members.directory); }); }));
  }

  TestMembers members{5, 5};
  Client client{members.options, members.directory};
};

TEST_F(GoneName, DoesNotKeepAnotherVoterFromRejoining) {
  lose_machine_and_name(4);
  const uint64_t before = seat_of(3).member();
  members.stop(3);
  members.start(3);
  ASSERT_TRUE(eventually([&] { return seat_of(3).member() != before; }));
  ASSERT_TRUE(follow({0, 1, 2, 3}));
  EXPECT_TRUE(eventually([&] { return !seat_of(4).parked(); }));

  // A cold start reads the changes of address in the logs.
  members[0].kv().commit({}, {{"a", "1"}});
  for (const NodeId node : {0, 1, 2, 3}) members.stop(node);
  for (const NodeId node : {0, 1, 2, 3}) members.start(node);
  Api api;
  members[0].add_operations(api);
  EXPECT_TRUE(eventually(
      [&] { return !fault_of([&] { api.actions.at("declare_lost").run({}, {{"nodes", {4}}}); }); }));
  ASSERT_TRUE(follow({0, 1, 2, 3}));
  EXPECT_EQ(members[0].kv().list().entries.size(), 1);
}

}  // namespace
}  // namespace corrow::etcd
