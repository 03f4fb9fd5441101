#include "worker/effort.h"

#include <gtest/gtest.h>

#include <latch>

#include "base/threads.h"
#include "worker/core_pace.h"
#include "worker/timed_source.h"

namespace corrow {
namespace {

TEST(Effort, ANodeIsAmidWorkWhileItsDiskDelivers) {
  constexpr unsigned kManyCores = 1'000'000;
  DiskPace pace;
  pace.note_read(size_t{1} << 50, 1000h);
  const Effort effort(pace);
  std::this_thread::sleep_for(5ms);
  EXPECT_FALSE(effort.is_amid_work(kManyCores));
  pace.note_read(size_t{1} << 50, 1h);
  EXPECT_TRUE(effort.is_amid_work(kManyCores));
}

TEST(Effort, ReadsCountForTheirTimeButNoLongerThanASoundDiskNeeds) {
  struct Disk : ByteSource {
    explicit Disk(Duration each_read) : delay(each_read) {}
    void read(const Address&, std::span<char>) override { std::this_thread::sleep_for(delay); }
    std::unique_ptr<ByteSource> session() override { return std::make_unique<Disk>(delay); }
    Duration delay;
  };
  Disk disk(100ms);
  DiskPace pace;
  TimedSource source(disk, pace);
  source.read({.length = 4096}, {});
  const Duration first = pace.delivered();
  EXPECT_LT(first, 16ms);
  source.session()->read({.length = 8 << 20}, {});
  EXPECT_GE(pace.delivered() - first, 100ms);
}

TEST(DiskPace, SlownessFollowsTheLatestReadsAndIsForgotten) {
  DiskPace pace;
  const auto now = Clock::now();
  const auto read = [&](int times, Duration took) {
    for (int each = 0; each < times; ++each) pace.note_read(0, took, now);
  };
  read(1, 1h);
  read(12, 5ms);
  EXPECT_EQ(pace.slowness(now), 1);
  read(30, 45ms);
  EXPECT_NEAR(pace.slowness(now), 3, 0.01);
  EXPECT_EQ(pace.slowness(now + 1min), 1);
}

TEST(CorePace, OnlyTimeWithoutACoreStretchesWork) {
  const auto stretch = [](int units, Duration work, Duration wait, Duration later = 0s) {
    CorePace pace(1);
    const auto start = Clock::now();
    pace.count_units(units, start);
    pace.note_work(work, wait, start + 1s);
    return pace.stretch(start + 1s + later);
  };
  EXPECT_NEAR(stretch(1, 100ms, 900ms), 10, 0.5);
  EXPECT_NEAR(stretch(1, 100ms, 0s), 1, 0.01);  // It waited for a disk.
  EXPECT_NEAR(stretch(3, 1s, 2s), 1, 0.01);     // They waited for each other.
  EXPECT_NEAR(stretch(1, 100ms, 900ms, 1min), 1, 0.01);
}

TEST(Effort, AStarvedNodeIsBusyOnlyIfItsGatewayIsStarvedToo) {
  constexpr unsigned kManyCores = 1'000'000;
  constexpr float kStarved = 1e15;
  const DiskPace pace;
  const Effort alone(pace);
  const Effort among_many(pace, kStarved);
  for (const Duration start = thread_time(); thread_time() < start + 5ms;) continue;
  EXPECT_FALSE(alone.is_amid_work(kManyCores, kStarved));
  EXPECT_FALSE(among_many.is_amid_work(kManyCores));
  EXPECT_TRUE(among_many.is_amid_work(kManyCores, kStarved));
}

TEST(Effort, CountsAThreadThatIsStillAtItButNotItsWaiting) {
  const DiskPace pace;
  Effort effort(pace);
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
