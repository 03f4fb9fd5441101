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
    const Duration work = forecast.work(user, shape);
    calls.push_back(
        forecast.take(work, Clock::now() - age, [had] { return had; }, user, forecast.short_work(work)));
  }
  Duration wait(uint64_t shape) const { return forecast.pace(1).waits[lane_of(forecast.work("new", shape))]; }

  const Duration usual = GetParam();
  Forecast forecast{1};
  std::vector<Forecast::Ticket> calls;
};
INSTANTIATE_TEST_SUITE_P(SmallAndLargeShares, ForecastTest, testing::Values(20ms, 110ms, 400ms));

TEST_P(ForecastTest, OnlyWhatIsFarDearerThanUsualLosesItsPriority) {
  EXPECT_GT(forecast.short_work(usual), 2 * usual);
  EXPECT_GT(forecast.short_work(forecast.work("new", /*shape=*/3)), 2 * usual);
  EXPECT_EQ(forecast.short_work(forecast.work("new", kDear)), kShortWork);
}

TEST_P(ForecastTest, UsualSearchesCountUntilTheyEndHoweverOld) {
  for (int call = 0; call < 20; ++call) take("script", kUsual, 3 * usual / 4);
  EXPECT_EQ(wait(kUsual), 5 * usual);
}

TEST_P(ForecastTest, DearSearchesKeepOutOnlyTheirLikeAndOneUserCannot) {
  for (int call = 0; call < 16; ++call) take("scanner", kDear, 2s);
  EXPECT_LT(wait(kDear), 100ms);
  for (int user = 0; user < 20; ++user) take(std::to_string(user), kDear, 2s);
  EXPECT_GT(wait(kDear), 1500ms);
  EXPECT_EQ(wait(kUsual), 0s);
}

TEST_P(ForecastTest, AQueueThatIsNotForTheCoresShowsAllTheSame) {
  take("analyst", kUsual, 0s, 3s);
  EXPECT_GE(wait(kUsual), 3s);
}

TEST_P(ForecastTest, ACallThatWasCutShortMakesNoSearchSeemCheaper) {
  forecast.learn("someone", kUsual, usual / 10, /*is_whole=*/false);
  EXPECT_EQ(forecast.work("someone", kUsual), usual);
  forecast.learn("someone", kUsual, 2 * usual, /*is_whole=*/false);
  EXPECT_GT(forecast.work("someone", kUsual), usual);
}

}  // namespace
}  // namespace corrow
