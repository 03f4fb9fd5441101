#include "worker/forecast.h"

#include <gtest/gtest.h>

namespace corrow {
namespace {

constexpr uint64_t kUsual = 1;
constexpr uint64_t kDear = 2;

// A node of one core, whose usual search needs the parameter.
class ForecastTest : public testing::TestWithParam<Duration> {
 protected:
  ForecastTest() {
    for (int search = 0; search < 200; ++search) forecast.learn("someone", kUsual, usual);
    forecast.learn("someone", kDear, 6s);
  }

  void take(const std::string& user, uint64_t shape, Duration had, Duration age = 1min) {
    const Forecast::Progress progress{forecast.size(user, shape), had};
    calls.push_back(forecast.take(Clock::now() - age, [progress] { return progress; }, user));
  }
  Duration wait(uint64_t shape) const { return forecast.pace(1).waits[lane_of(forecast.size("new", shape))]; }

  const Duration usual = GetParam();
  Forecast forecast;
  std::vector<Forecast::Ticket> calls;
};
INSTANTIATE_TEST_SUITE_P(SmallAndLargeShares, ForecastTest, testing::Values(20ms, 110ms, 400ms));

TEST_P(ForecastTest, AShapeIsDearOnlyWhileNearlyAllItsSearchesAre) {
  EXPECT_TRUE(is_dear(forecast.size("new", kDear)));
  EXPECT_LE(forecast.size("new", /*shape=*/3), usual);
  for (const char* user : {"someone", "another", "another"}) forecast.learn(user, kUsual, 1h);
  for (const char* user : {"someone", "another", "new"}) EXPECT_EQ(forecast.size(user, kUsual), usual);
  forecast.learn("someone", kDear, usual);
  EXPECT_EQ(forecast.size("new", kDear), usual);
}

TEST_P(ForecastTest, UsualSearchesCountUntilTheyEndHoweverOld) {
  for (int call = 0; call < 20; ++call) take("script", kUsual, 3 * usual / 4);
  EXPECT_EQ(wait(kUsual), 5 * usual);
}

TEST_P(ForecastTest, DearSearchesCountAgainstNobody) {
  for (int user = 0; user < 100; ++user) take(std::to_string(user), kDear, user * 1ms);
  EXPECT_EQ(forecast.pace(1).waits.back(), 0s);
}

TEST_P(ForecastTest, ADearerCallCountsOnlyOnceItIsOldEnoughToGoFirst) {
  forecast.learn("someone", /*shape=*/3, 900ms);
  take("someone", 3, 100ms, /*age=*/0s);
  EXPECT_EQ(wait(kUsual), 0s);
  take("someone", 3, 100ms, /*age=*/1min);
  EXPECT_EQ(wait(kUsual), 800ms);
}

TEST_P(ForecastTest, UsersWhoseSearchesAreAlikeGetOneSize) {
  forecast.learn("another", kUsual, 3 * usual / 2);
  EXPECT_EQ(forecast.size("another", kUsual), forecast.size("someone", kUsual));
}

TEST_P(ForecastTest, AQueueThatIsNotForTheCoresShowsAllTheSame) {
  take("analyst", kUsual, 0s, 3s);
  EXPECT_GE(wait(kUsual), 3s);
}

TEST_P(ForecastTest, ACallThatWasCutShortMakesNoSearchSeemCheaper) {
  forecast.learn("someone", kUsual, usual / 10, /*is_whole=*/false);
  EXPECT_EQ(forecast.size("someone", kUsual), usual);
  forecast.learn("someone", kUsual, 2 * usual, /*is_whole=*/false);
  EXPECT_GT(forecast.size("someone", kUsual), usual);
}

}  // namespace
}  // namespace corrow
