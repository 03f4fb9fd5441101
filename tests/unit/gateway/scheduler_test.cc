#include "gateway/scheduler.h"

#include <gtest/gtest.h>

#include <latch>
#include <semaphore>

namespace corrow {
namespace {

TEST(Scheduler, ShortWorkRunsWhileLongWorkHoldsEveryThread) {
  std::latch release(1);
  std::binary_semaphore ran(0);
  Scheduler scheduler(1);
  for (int i = 0; i < 50; ++i) scheduler.post("scanner", true, Clock::now(), [&] { release.wait(); });
  scheduler.post("analyst", false, Clock::now(), [&] { ran.release(); });
  EXPECT_TRUE(ran.try_acquire_for(30s));
  release.count_down();
}

class EitherLane : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Scheduler, EitherLane, testing::Bool());

TEST_P(EitherLane, ANewcomerGoesAheadOfAQueueThatHasHadItsTurn) {
  constexpr int kQueued = 200;
  std::counting_semaphore<> turns(0);
  std::atomic<int> finished = 0;
  std::promise<int> finished_before_newcomer;
  Scheduler scheduler(1);
  const auto arrival = Clock::now();
  for (int i = 0; i < kQueued; ++i) {
    scheduler.post("flooder", GetParam(), arrival, [&] {
      turns.acquire();
      for (const Duration start = thread_time(); thread_time() - start < 1ms;) {
      }
      ++finished;
    });
  }
  scheduler.post("newcomer", GetParam(), arrival + 1ms,
                 [&] { finished_before_newcomer.set_value(finished); });
  turns.release(10);
  auto answer = finished_before_newcomer.get_future();
  EXPECT_EQ(answer.wait_for(30s), std::future_status::ready);
  turns.release(kQueued);
  EXPECT_LE(answer.get(), 10);
}

}  // namespace
}  // namespace corrow
