#include "gateway/door.h"

#include <gtest/gtest.h>

#include "base/overloaded.h"
#include "base/plain.h"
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

  Admission backlog{"calls", {.each_user = 1000, .all = 1000}};
  Counter refused = 0;
  LossyNetwork network;
  std::unique_ptr<Transport> here = network.attach(0);
  std::unique_ptr<Transport> there = network.attach(1);
  Forecast forecast{1};
  Door door{*here, backlog, forecast, 1, refused};
  Admission other_backlog{"calls", {.each_user = 1000, .all = 1000}};
  Forecast other_forecast{1};
  Door other_door{*there, other_backlog, other_forecast, 1, refused};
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
  std::this_thread::sleep_for(10ms);  // For which it believes a first refusal.
  EXPECT_EQ(knock("analyst"), kLetIn);
}

TEST_F(DoorTest, AGatewayRefusesForAtMostHalfASecondAfterALongOverload) {
  for (int user = 0; user < 100; ++user) tickets.push_back(other_backlog.admit(std::to_string(user)));
  for (const auto end = Clock::now() + 1500ms; Clock::now() < end; std::this_thread::sleep_for(1ms)) {
    door.note_backlog(1, 100);
    knock("analyst");
  }
  tickets.clear();
  std::this_thread::sleep_for(500ms);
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

TEST_F(DoorTest, DearSearchesAreRefusedWhileCheapOnesGetIn) {
  const uint64_t cheap = shape_of_text("energy > 1.5");
  const uint64_t dear = shape_of_text("energy ** 1.1 > 2");
  const auto young = Clock::now() + 1h;
  for (Forecast* full : {&forecast, &other_forecast}) {
    full->learn(cheap, 2ms);
    full->learn(dear, 200ms);
    std::vector<Forecast::Ticket> calls;
    for (int call = 0; call < 5; ++call) calls.push_back(full->take(dear, young));
    auto answer = [&](std::string_view text) {
      return door.note_backlog(1, 5), knock(std::to_string(random_id()), shape_of_text(text));
    };
    EXPECT_TRUE(eventually([&] { return answer("energy ** 0.95 > 12") == kOverloaded; }));
    EXPECT_EQ(answer("energy > 10"), kLetIn);
    calls.pop_back();
    EXPECT_EQ(answer("energy ** 0.95 > 12"), kLetIn);
  }
}

TEST_F(DoorTest, SearchesOfHoursShutNobodyOut) {
  forecast.learn(1, 500ms);
  std::vector<Forecast::Ticket> calls;
  for (int call = 0; call < 20; ++call) calls.push_back(forecast.take(1, Clock::now() - 1min));
  EXPECT_EQ(knock("analyst", 1), kLetIn);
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
