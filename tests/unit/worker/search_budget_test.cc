#include "worker/search_budget.h"

#include <gmock/gmock.h>

#include "base/threads.h"

namespace corrow {
namespace {

class Budget : public testing::Test {
 protected:
  static constexpr size_t kCores = 2;

  size_t take_all(const std::string& user, bool extra) {
    const size_t before = places.size();
    while (SearchBudget::Place place = budget.take_place(user, extra)) places.push_back(place);
    return places.size() - before;
  }

  std::future<SearchBudget::Place> queue(const std::string& user) {
    const size_t before = budget.waiting();
    auto place =
        std::async(std::launch::async, [=, this] { return budget.await_place(user, Clock::now() + 1h, {}); });
    while (budget.waiting() == before) std::this_thread::sleep_for(1ms);
    return place;
  }

  SearchBudget budget{kCores};
  std::vector<SearchBudget::Place> places;
};

TEST_F(Budget, ACallWithEveryCoreLeavesRoomForItsUsersOtherCalls) {
  EXPECT_EQ(take_all("ada", /*extra=*/true), kCores + 1);
  EXPECT_EQ(take_all("ada", /*extra=*/false), 3);
}

TEST_F(Budget, HeavyUsersLeaveAPlaceEachForSomeOthers) {
  EXPECT_EQ(take_all("ada", false) + take_all("bob", false), 12);
  for (int user = 0; user < 8; ++user) EXPECT_EQ(take_all(std::to_string(user), false), 1);
  EXPECT_EQ(take_all("one too many", false), 0);
  places.clear();
  EXPECT_EQ(take_all("one too many", false), 6);
}

TEST_F(Budget, FreedPlacesGoToThoseWhoWaitInOrder) {
  take_all("ada", false);
  auto first = queue("ada");
  auto second = queue("ada");
  places.pop_back();
  EXPECT_EQ(take_all("ada", false), 0);
  SearchBudget::Place place = first.get();
  EXPECT_EQ(budget.waiting(), 1);
  place.reset();
  EXPECT_TRUE(second.get());
}

TEST_F(Budget, ARefusalNamesItsCause) {
  take_all("ada", false);
  EXPECT_THAT([&] { budget.await_place("ada", Clock::now(), {}); },
              testing::ThrowsMessage<Error>(testing::ContainsRegex("memory budget.*'ada' holds 6")));
}

}  // namespace
}  // namespace corrow
