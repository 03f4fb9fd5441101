#include "gateway/door.h"

#include <gtest/gtest.h>

#include "base/overloaded.h"
#include "base/plain.h"
#include "gateway/own_lag.h"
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

  Answer knock(const std::string& user, uint64_t shape = 0) {
    try {
      tickets.push_back(door.let_in(user, shape));
      return kLetIn;
    } catch (const Overloaded&) {
      return kOverloaded;
    } catch (const Error& error) {
      EXPECT_EQ(error.fault(), Fault::kRetry);
      return kFullShare;
    }
  }

  // Whether it gets in, and no try that began after `deadline` was refused.
  static bool gets_in_by(Clock::time_point deadline, const std::function<Answer()>& try_once) {
    for (bool may_refuse = true; may_refuse; std::this_thread::yield()) {
      may_refuse = Clock::now() < deadline;
      if (try_once() == kLetIn) return true;
    }
    return false;
  }

  // The door may go on believing a refusal for `belief`.
  void expect_only_cheap_searches_get_past(Forecast& full, Duration belief) {
    const uint64_t dear = shape_of_text("energy ** 1.1 > 2");
    const auto young = Clock::now() + 1h;
    full.learn(shape_of_text("energy > 1.5"), 2ms);
    full.learn(dear, 200ms);
    std::vector<Forecast::Ticket> calls;
    for (int call = 0; call < 5; ++call) calls.push_back(full.take(dear, young, [] { return 0s; }));
    auto answer = [&](std::string_view text) {
      return door.note_backlog(1, 5), knock(std::to_string(random_id()), shape_of_text(text));
    };
    EXPECT_TRUE(eventually([&] { return answer("energy ** 0.95 > 12") == kOverloaded; }));
    const auto believed_until = Clock::now() + belief;
    EXPECT_EQ(answer("energy > 10"), kLetIn);
    calls.pop_back();
    EXPECT_TRUE(gets_in_by(believed_until, [&] { return answer("energy ** 0.95 > 12"); }));
  }

  static constexpr Duration kFirstBelief = 10ms;
  Admission backlog{"calls", {.each_user = 1000, .all = 1000}};
  Counter refused = 0;
  LossyNetwork network;
  std::unique_ptr<Transport> here = network.attach(0);
  std::unique_ptr<Transport> there = network.attach(1);
  float stretch = 1;
  Forecast forecast{1, [this] { return stretch; }};
  Health health;
  Duration lag{};
  LongestQueue longest{0, *here};
  Door door{*here, health, backlog, forecast, longest, [this] { return lag; }, 1, refused};
  Admission other_backlog{"calls", {.each_user = 1000, .all = 1000}};
  Forecast other_forecast{1};
  LongestQueue other_longest{1, *there};
  Door other_door{*there, health, other_backlog, other_forecast, other_longest, [] { return 0s; },
                  1,      refused};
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
  EXPECT_TRUE(gets_in_by(Clock::now() + kFirstBelief, [&] { return knock("analyst"); }));
}

TEST_F(DoorTest, AGatewayRefusesForAtMostHalfASecondAfterALongOverload) {
  for (int user = 0; user < 100; ++user) tickets.push_back(other_backlog.admit(std::to_string(user)));
  for (const auto end = Clock::now() + 1500ms; Clock::now() < end; std::this_thread::sleep_for(1ms)) {
    door.note_backlog(1, 100);
    knock("analyst");
  }
  tickets.clear();
  EXPECT_TRUE(gets_in_by(Clock::now() + 500ms, [&] { return knock("analyst"); }));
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

TEST_F(DoorTest, DearSearchesAreRefusedWhileCheapOnesGetIn) {
  expect_only_cheap_searches_get_past(forecast, 0s);
}

TEST_F(DoorTest, LikewiseIfAnotherNodeIsFull) {
  expect_only_cheap_searches_get_past(other_forecast, kFirstBelief);
}

TEST_F(DoorTest, SearchesOfHoursShutNobodyOut) {
  forecast.learn(1, 500ms);
  std::vector<Forecast::Ticket> calls;
  for (int call = 0; call < 20; ++call)
    calls.push_back(forecast.take(1, Clock::now() - 1min, [] { return 1s; }));
  EXPECT_EQ(knock("analyst", 1), kLetIn);
}

TEST_F(DoorTest, SearchesThatAreOldFromWaitingCount) {
  forecast.learn(1, 50ms);
  std::vector<Forecast::Ticket> calls;
  for (int call = 0; call < 21; ++call)
    calls.push_back(forecast.take(1, Clock::now() - 3s, [] { return 0s; }));
  EXPECT_EQ(knock("analyst", 1), kOverloaded);
}

TEST_F(DoorTest, AUserWhoHasWaitedGetsInWhereANewcomerDoesNot) {
  forecast.learn(1, 50ms);
  std::vector<Forecast::Ticket> calls;
  for (int call = 0; call < 21; ++call) calls.push_back(forecast.take(1, Clock::now(), [] { return 0s; }));
  EXPECT_EQ(knock("patient", 1), kOverloaded);
  EXPECT_TRUE(eventually([&] { return knock("patient", 1) == kLetIn; }));
  EXPECT_EQ(knock("newcomer", 1), kOverloaded);
  EXPECT_EQ(knock("patient", 1), kOverloaded);
}

TEST_F(DoorTest, ANodeThatGetsLessOfItsCoreLetsFewerIn) {
  forecast.learn(1, 10ms);
  std::vector<Forecast::Ticket> calls;
  for (int call = 0; call < 20; ++call) calls.push_back(forecast.take(1, Clock::now(), [] { return 0s; }));
  EXPECT_EQ(knock("first", 1), kLetIn);
  EXPECT_EQ(health.excused_silence(), 0s);
  stretch = 6;
  EXPECT_EQ(knock("second", 1), kOverloaded);
  EXPECT_GT(health.excused_silence(), 0s);
}

TEST_F(DoorTest, SoDoesOneThatIsBehindWithItsMessages) {
  std::promise<void> taken_up;
  here->serve("ping", [done = taken_up.get_future().share()](const Bytes&, const std::stop_token&) {
    return done.wait(), Bytes();
  });
  OwnLag own(0, *here);
  EXPECT_TRUE(
      eventually([&] { return tickets.clear(), lag = own.measure(), knock("analyst") == kOverloaded; }));
  taken_up.set_value();
  EXPECT_TRUE(eventually([&] { return lag = own.measure(), knock("analyst") == kLetIn; }));
  here->close();
}

TEST_F(DoorTest, TheBusiestNodesRoomIsNotGivenToAllWhoAskAtOnce) {
  other_forecast.learn(1, 500ms);
  EXPECT_TRUE(eventually(
      [&] { return tickets.clear(), door.note_backlog(1, 5), knock("analyst", 1) == kOverloaded; }));
}

TEST_F(DoorTest, AGatewayThatHasNeverSearchedKnowsWhomToAsk) {
  for (int user = 0; user < 100; ++user) tickets.push_back(other_backlog.admit(std::to_string(user)));
  other_longest.set_nodes(std::array<NodeId, 2>{0, 1});
  EXPECT_TRUE(eventually([&] {
    tickets.resize(100);
    return other_longest.note_own(300ms), longest.news() && knock("analyst") == kOverloaded;
  }));
}

TEST(LongestQueue, AllHearOfItAndNoShorterOneTakesItsPlace) {
  const std::vector<NodeId> nodes(std::from_range, std::views::iota(0, 11));
  LossyNetwork network;
  std::vector<std::unique_ptr<Transport>> transports;
  std::deque<LongestQueue> queues;
  for (const NodeId node : nodes)
    queues.emplace_back(node, *transports.emplace_back(network.attach(node))).set_nodes(nodes);
  EXPECT_TRUE(eventually([&] {
    for (const NodeId node : nodes) queues[node].note_own(node == 9 ? 2s : 1s);
    return std::ranges::all_of(queues, [](const LongestQueue& queue) {
      return queue.news().value_or(LongestQueue::News()).node == 9;
    });
  }));
  for (const auto& transport : transports) transport->close();
}

TEST_F(DoorTest, AFloodAsksANodeThatIsFullSeldom) {
  std::atomic<int> questions = 0;
  there->serve("backlog", [&](const Bytes&, const std::stop_token&) {
    ++questions;
    const std::array<uint64_t, 3> load = {0, 100, 50};
    return Bytes(bytes_of(std::span<const uint64_t>(load)));
  });
  const auto start = Clock::now();
  for (int search = 0; search < 1000; ++search) {
    door.note_backlog(1, 100);
    knock("analyst");
  }
  EXPECT_LE(questions, 8 + (Clock::now() - start) / 250ms);
}

}  // namespace
}  // namespace corrow
