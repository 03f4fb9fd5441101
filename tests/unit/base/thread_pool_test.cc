#include <gtest/gtest.h>

#include <latch>
#include <set>

#include "base/threads.h"

namespace corrow {
namespace {

TEST(ThreadPool, TasksThatWaitForEachOtherAllGetAThread) {
  constexpr int kMost = 24;
  ThreadPool pool(kMost);
  // Each round finds some threads idle, some about to be, and too few.
  for (int round = 0; round < 10 * kMost; ++round) {
    const int count = 1 + round / 10;
    std::latch all(count);
    std::vector<std::future<void>> done(count);
    for (auto& task : done) task = pool.submit([&] { all.arrive_and_wait(); });
    for (auto& task : done) ASSERT_EQ(task.wait_for(20s), std::future_status::ready);
  }
}

TEST(ThreadPool, FinishesItsTasksOnNoMoreThreadsThanItMayHave) {
  std::vector<std::thread::id> ran_on(1000);
  {
    ThreadPool pool(3);
    for (auto& id : ran_on) pool.post([&id] { id = std::this_thread::get_id(); });
  }
  const std::set threads(std::from_range, ran_on);
  EXPECT_FALSE(threads.contains({}));
  EXPECT_LE(threads.size(), 3);
}

}  // namespace
}  // namespace corrow
