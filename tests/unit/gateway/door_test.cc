#include "gateway/door.h"

#include <gtest/gtest.h>

#include "base/overloaded.h"
#include "support/eventually.h"
#include "support/lossy_network.h"

namespace corrow {
namespace {

class DoorTest : public testing::Test {
 protected:
  ~DoorTest() override {
    here->close();
    there->close();
  }

  enum Answer { kLetIn, kFullShare, kOverloaded };

  Answer knock(const std::string& user) {
    try {
      tickets.push_back(door.let_in(user));
      return kLetIn;
    } catch (const Overloaded&) {
      return kOverloaded;
    } catch (const Error& error) {
      EXPECT_EQ(error.fault(), Fault::kRetry);
      return kFullShare;
    }
  }

  Admission backlog{"calls", {.each_user = 1000, .all = 1000}};
  Counter refused = 0;
  LossyNetwork network;
  std::unique_ptr<Transport> here = network.attach(0);
  std::unique_ptr<Transport> there = network.attach(1);
  Door door{*here, backlog, 1, refused};
  Admission other_backlog{"calls", {.each_user = 1000, .all = 1000}};
  Door other_door{*there, other_backlog, 1, refused};
  std::vector<Admission::Ticket> tickets;
};

TEST_F(DoorTest, ABurstIsBoundedBeforeAnyOfItReachesTheNodes) {
  for (int user = 0; user < 1000; ++user) EXPECT_NE(knock(std::to_string(user)), kFullShare);
  EXPECT_EQ(tickets.size(), 100);
  EXPECT_EQ(refused, 1000 - 100);
  tickets.pop_back();
  EXPECT_EQ(knock("next"), kLetIn);
}

TEST_F(DoorTest, OtherGatewaysSearchesCountAndUsersWithNoneComeFirst) {
  for (int user = 0; user < 50; ++user) tickets.push_back(backlog.admit(std::to_string(user)));
  EXPECT_EQ(knock("0"), kOverloaded);
  EXPECT_EQ(knock("newcomer"), kLetIn);
  for (int user = 50; user < 100; ++user) tickets.push_back(backlog.admit(std::to_string(user)));
  EXPECT_EQ(knock("latecomer"), kOverloaded);
}

TEST_F(DoorTest, AnIdleGatewayRefusesForJustAsLongAsTheBusiestNodeIsFull) {
  for (int user = 0; user < 100; ++user) tickets.push_back(other_backlog.admit(std::to_string(user)));
  door.note_backlog(1, 40);
  door.note_backlog(2, 20);
  // A machine too busy to answer in time lets one in.
  EXPECT_TRUE(eventually([&] { return door.note_backlog(1, 40), knock("analyst") == kOverloaded; }));
  tickets.clear();
  EXPECT_EQ(knock("analyst"), kLetIn);
}

TEST_F(DoorTest, ABusiestNodeThatHasGoneShutsNobodyOut) {
  for (int user = 0; user < 100; ++user) tickets.push_back(other_backlog.admit(std::to_string(user)));
  door.note_backlog(1, 100);
  network.isolate(1, true);
  EXPECT_EQ(knock("analyst"), kLetIn);
}

TEST_F(DoorTest, OneUsersFloodShutsNobodyElseOut) {
  for (int call = 0; call < 500; ++call) tickets.push_back(backlog.admit("flooder"));
  EXPECT_EQ(knock("flooder"), kFullShare);
  for (int search = 0; search < 8; ++search) EXPECT_EQ(knock("analyst"), kLetIn);
}

}  // namespace
}  // namespace corrow
