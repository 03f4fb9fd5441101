#include "gateway/door.h"

#include <gtest/gtest.h>

#include "base/overloaded.h"
#include "gateway/own_lag.h"
#include "support/eventually.h"
#include "support/lossy_network.h"
#include "worker/forecast.h"

namespace corrow {
namespace {

// The gateway is node 0 of six. Time stands still for what it has heard.
class DoorTest : public testing::Test {
 protected:
  enum Answer { kLetIn, kFullShare, kOverloaded };

  DoorTest() {
    for (NodeId node = 0; node < 6; ++node) roster.nodes[node] = {.up = true};
  }

  Answer knock(const std::string& user, uint64_t shape = 1) {
    try {
      const Duration size = forecast.size(user, shape);
      const auto outlooks = paces.outlook_of_new(user, lane_of(size), roster, now);
      tickets.push_back(door.let_in(user, duration_cast<Duration>(size * stretch), outlooks,
                                    [this] { return ++plans, holders; }));
      return kLetIn;
    } catch (const Overloaded&) {
      return kOverloaded;
    } catch (const Error& error) {
      EXPECT_EQ(error.fault(), Fault::kRetry);
      return kFullShare;
    }
  }

  void queue(int count, Duration work, Duration age = -1h, Duration had = 0s, uint64_t shape = 1) {
    forecast.learn("flooder", shape, work);
    for (; count > 0; --count)
      calls.push_back(forecast.take(Clock::now() - age, [=] { return Forecast::Progress{work, had}; }));
  }

  void hear(NodeId node, Duration wait) {
    Paces::Word word{node, {}};
    word.second.waits.fill(wait);
    paces.hear({&word, 1}, now);
  }

  Clock::time_point now = Clock::now();
  cluster::Roster roster;
  std::vector<Holders> holders = {{0, 1, 2}, {3, 4, 5}};
  int plans = 0;
  Admission backlog{"calls", {.each_user = 1000, .all = 1000}};
  Admission line{"calls", {.each_user = 1000, .all = 1000}};
  Counter refused = 0;
  float stretch = 1;
  Forecast forecast;
  Paces paces{[this] { return forecast.pace(stretch); }};
  Health health;
  Door door{health, backlog, line, refused};
  std::vector<Admission::Ticket> tickets;
  std::vector<Forecast::Ticket> calls;
};

TEST_F(DoorTest, ABurstIsBoundedBeforeAnyOfItReachesTheNodes) {
  for (int user = 0; user < 1000; ++user) EXPECT_NE(knock(std::to_string(user)), kFullShare);
  EXPECT_EQ(tickets.size(), 100);
  EXPECT_EQ(refused, 1000 - 100);
  tickets.pop_back();
  EXPECT_EQ(knock("next"), kLetIn);
}

TEST_F(DoorTest, TheRoomThatOneSearchTakesIsNotGivenToThoseWhoAskNext) {
  for (NodeId node = 1; node < 6; ++node) hear(node, 0s);
  for (int user = 0; user < 50; ++user) {
    if (knock(std::to_string(user)) == kLetIn) queue(1, 400ms);
  }
  EXPECT_EQ(tickets.size(), 10);
}

TEST_F(DoorTest, OtherGatewaysSearchesCountAndUsersWithNoneComeFirst) {
  queue(10, 60ms);
  tickets.push_back(backlog.admit("script"));
  EXPECT_EQ(knock("script"), kOverloaded);
  EXPECT_EQ(knock("newcomer"), kLetIn);
  queue(10, 60ms);
  EXPECT_EQ(knock("latecomer"), kOverloaded);
  EXPECT_EQ(refused, 2);
  EXPECT_EQ(plans, 0);
}

TEST_F(DoorTest, TheCheapestSearchesAreBoundedInNumber) {
  queue(200, 1us);
  EXPECT_EQ(knock("analyst"), kOverloaded);
}

TEST_F(DoorTest, TwoSlowNodesShutNobodyOut) {
  hear(3, 1min);
  hear(4, 1min);
  EXPECT_EQ(knock("analyst"), kLetIn);
}

TEST_F(DoorTest, NorDoesTheGatewaysOwn) {
  queue(100, 60ms);
  for (NodeId node = 1; node < 6; ++node) hear(node, 0s);
  EXPECT_EQ(knock("analyst"), kLetIn);
}

TEST_F(DoorTest, AnIdleGatewayRefusesJustTheSearchesOfFullHoldersUntilTheseHaveDrained) {
  for (const NodeId node : holders.back()) hear(node, 2s);
  EXPECT_EQ(knock("first"), kOverloaded);
  const auto all = std::exchange(holders, {holders.front()});
  EXPECT_EQ(knock("second"), kLetIn);
  holders = all;
  now += 1s;
  EXPECT_EQ(knock("third"), kLetIn);
}

TEST_F(DoorTest, ALoadThatHasComeSinceTheOthersSpokeIsTakenToBeTheirsToo) {
  for (NodeId node = 1; node < 6; ++node) hear(node, 0s);
  queue(20, 60ms);
  EXPECT_EQ(knock("analyst"), kOverloaded);
}

TEST_F(DoorTest, AWaitThatNoNodeSeesShutsOutSearchesThatAreNoCheaper) {
  forecast.learn("someone", 1, 10ms);
  forecast.learn("someone", 2, 1ms);
  for (const char* user : {"one", "another"})
    calls.push_back(paces.note_waiting(user, lane_of(10ms), now - 2s));
  EXPECT_EQ(knock("first", 1), kOverloaded);
  EXPECT_EQ(knock("second", 2), kLetIn);
  calls.clear();
  EXPECT_EQ(knock("third", 1), kLetIn);
}

TEST_F(DoorTest, AWaitThatNoNodeSeesCountsForSearchesThatAreNoCheaper) {
  const auto first = paces.note_waiting("one", 4, now - 3s);
  auto second = paces.note_waiting("another", 3, now - 2s);
  EXPECT_EQ(paces.least_wait("analyst", 4, now), 2s);
  EXPECT_EQ(paces.least_wait("another", 3, now), 2s);
  EXPECT_EQ(paces.least_wait("another", 2, now), 0s);
  second.reset();
  EXPECT_EQ(paces.least_wait("analyst", 4, now), 0s);
}

TEST_F(DoorTest, TheWaitsOfOneUsersFloodAreTheirOwn) {
  for (int search = 0; search < 16; ++search) {
    calls.push_back(paces.note_waiting("flooder", 4, now - 3s));
    calls.push_back(forecast.take(now - 3s, [] { return Forecast::Progress{10ms}; }, "flooder"));
  }
  EXPECT_EQ(paces.least_wait("flooder", 4, now), 3s);
  EXPECT_EQ(paces.least_wait("analyst", 4, now), 0s);
  EXPECT_GE(forecast.pace(1).waits[4], 3s);
  EXPECT_LT(forecast.pace(1, [](const std::string& user) { return user == "flooder"; }).waits[4], 100ms);
}

TEST_F(DoorTest, OneUsersFloodShutsNobodyElseOut) {
  for (int call = 0; call < 500; ++call) tickets.push_back(backlog.admit("flooder"));
  EXPECT_EQ(knock("flooder"), kFullShare);
  for (int search = 0; search < 16; ++search) EXPECT_EQ(knock("analyst"), kLetIn);
  EXPECT_EQ(knock("analyst"), kFullShare);
}

TEST_F(DoorTest, DearerSearchesWaitLongerButAreRefusedWhileCheapOnesGetIn) {
  forecast.learn("someone", shape_of_text("event in (1, 2)"), 2ms);
  queue(16, 200ms, -1h, 0s, shape_of_text("energy ** 1.1 > 2"));
  EXPECT_EQ(knock("first", shape_of_text("energy ** 0.95 > 12")), kOverloaded);
  EXPECT_EQ(knock("second", shape_of_text("event in (10, 20, 30)")), kLetIn);
  calls.pop_back();
  EXPECT_EQ(knock("third", shape_of_text("energy ** 0.95 > 12")), kLetIn);
}

TEST_F(DoorTest, AlsoIfTheyLookAlike) {
  forecast.learn("analyst", 1, 2ms);
  queue(500, 200ms);
  EXPECT_EQ(knock("flooder"), kOverloaded);
  EXPECT_EQ(knock("analyst"), kLetIn);
}

TEST_F(DoorTest, SearchesOfHoursShutNobodyOut) {
  queue(500, 500ms, 1min, 1s);
  EXPECT_EQ(knock("analyst"), kLetIn);
}

TEST_F(DoorTest, DearSearchesWaitInALineWithRoomForEachUserAndShutNoCheapOneOut) {
  auto join = [this](const std::string& user) {
    try {
      for (size_t own = 0;; ++own) {
        EXPECT_EQ(door.join_line(user), own);
        tickets.push_back(line.admit(user));
      }
    } catch (const Overloaded&) {
      return line.count(user);
    }
  };
  EXPECT_EQ(join("ada"), 64);
  EXPECT_EQ(join("bob"), 64);
  EXPECT_EQ(join("eve"), 1);
  EXPECT_EQ(knock("ada"), kLetIn);
}

TEST_F(DoorTest, SearchesThatAreOldFromWaitingCount) {
  queue(21, 50ms, 3s);
  EXPECT_EQ(knock("analyst"), kOverloaded);
}

TEST_F(DoorTest, AUserWhoHasWaitedGetsInWhereANewcomerDoesNot) {
  queue(21, 50ms);
  EXPECT_EQ(knock("patient"), kOverloaded);
  EXPECT_TRUE(eventually([&] { return knock("patient") == kLetIn; }));
  EXPECT_EQ(knock("newcomer"), kOverloaded);
  EXPECT_EQ(knock("patient"), kOverloaded);
}

TEST_F(DoorTest, NodesThatGetLessOfTheirCoresLetFewerIn) {
  queue(20, 10ms);
  EXPECT_EQ(knock("first"), kLetIn);
  EXPECT_EQ(health.excused_silence(), 0s);
  stretch = 6;
  EXPECT_EQ(knock("second"), kOverloaded);
  EXPECT_GT(health.excused_silence(), 0s);
}

TEST(OwnLag, GrowsForAsLongAsAMessageIsNotTakenUp) {
  LossyNetwork network;
  const auto here = network.attach(0);
  std::promise<void> taken_up;
  here->serve("ping", [done = taken_up.get_future().share()](const Bytes&, const std::stop_token&) {
    return done.wait(), Bytes();
  });
  OwnLag own(0, *here);
  EXPECT_TRUE(eventually([&] { return own.measure() > 300ms; }));
  taken_up.set_value();
  EXPECT_TRUE(eventually([&] { return own.measure() < 100ms; }));
  here->close();
}

}  // namespace
}  // namespace corrow
