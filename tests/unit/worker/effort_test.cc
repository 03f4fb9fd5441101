#include "worker/effort.h"

#include <gtest/gtest.h>

#include <latch>

#include "base/threads.h"

namespace corrow {
namespace {

TEST(Effort, ANodeIsAmidWorkWhileItsDiskDelivers) {
  constexpr unsigned kManyCores = 1'000'000;
  Counter bytes_read = int64_t{1} << 50;
  const Effort effort(bytes_read);
  std::this_thread::sleep_for(5ms);
  EXPECT_FALSE(effort.is_amid_work(kManyCores));
  bytes_read += int64_t{1} << 40;
  EXPECT_TRUE(effort.is_amid_work(kManyCores));
}

TEST(Effort, CountsAThreadThatIsStillAtItButNotItsWaiting) {
  const Counter bytes_read = 0;
  Effort effort(bytes_read);
  std::latch worked(1);
  std::latch release(1);
  std::jthread thread([&] {
    effort.begin();
    for (const Duration start = thread_time(); thread_time() < start + 20ms;) continue;
    worked.count_down();
    release.wait();
    effort.end();
  });
  worked.wait();
  EXPECT_GE(effort.spent(), 20ms);
  std::this_thread::sleep_for(300ms);
  release.count_down();
  thread.join();
  EXPECT_GE(effort.spent(), 20ms);
  EXPECT_LT(effort.spent(), 300ms);
}

}  // namespace
}  // namespace corrow
