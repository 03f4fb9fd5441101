#include "worker/effort.h"

#include <gtest/gtest.h>

#include <latch>

#include "base/threads.h"
#include "worker/timed_source.h"

namespace corrow {
namespace {

TEST(Effort, ANodeIsAmidWorkWhileItsDiskDelivers) {
  constexpr unsigned kManyCores = 1'000'000;
  Counter sound_ns = int64_t{1} << 50;
  const Effort effort(sound_ns);
  std::this_thread::sleep_for(5ms);
  EXPECT_FALSE(effort.is_amid_work(kManyCores));
  sound_ns += int64_t{1} << 40;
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
  Counter sound_ns = 0;
  TimedSource source(disk, sound_ns);
  source.read({.length = 4096}, {});
  EXPECT_LT(sound_ns.exchange(0) * 1ns, 16ms);
  source.session()->read({.length = 8 << 20}, {});
  EXPECT_GE(sound_ns.load() * 1ns, 100ms);
}

TEST(Effort, CountsAThreadThatIsStillAtItButNotItsWaiting) {
  const Counter sound_ns = 0;
  Effort effort(sound_ns);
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
