#include "store/disk_queue.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "support/errors.h"
#include "support/eventually.h"

namespace corrow {
namespace {

using Turn = DiskQueue::Turn;

TEST(DiskQueue, BulkReadsWaitTheirTurnAndOthersDoNot) {
  DiskQueue queue;
  std::optional<Turn> first(std::in_place, queue, Urgency::kBulk);
  const Turn second(queue, Urgency::kBulk);
  std::atomic<bool> entered = false;
  const std::jthread third([&] { Turn(queue, Urgency::kBulk).read(1, [&] { entered = true; }); });
  for (const Urgency urgency : {Urgency::kAtOnce, Urgency::kAwaited}) Turn(queue, urgency).read(1, [] {});
  std::this_thread::sleep_for(50ms);
  EXPECT_FALSE(entered);
  first.reset();
  EXPECT_TRUE(eventually([&] { return entered.load(); }));
}

TEST(DiskQueue, BulkReadsGoInTheOrderInWhichTheyWereAsked) {
  DiskQueue queue;
  const Turn held(queue, Urgency::kBulk);
  std::optional<Turn> leaving(std::in_place, queue, Urgency::kBulk);
  const auto start = Clock::now();
  std::vector<int> served;
  {
    std::vector<std::jthread> requests;
    for (const int second : {3, 1, 4, 0, 2}) {
      requests.emplace_back([&, second] {
        const Turn turn(queue, Urgency::kBulk, {}, start + second * 1s);
        served.push_back(second);
      });
      EXPECT_TRUE(eventually([&] { return queue.waiting(Urgency::kBulk) == requests.size(); }));
    }
    leaving.reset();
  }
  EXPECT_EQ(served, (std::vector{0, 1, 2, 3, 4}));
}

TEST(DiskQueue, AReadThatNobodyAwaitsAnyMoreLeavesTheQueue) {
  DiskQueue queue;
  {
    const Turn first(queue, Urgency::kBackground);
    const Turn second(queue, Urgency::kBackground);
    const Turn third(queue, Urgency::kBackground);
    std::atomic<bool> began = false, ended = false;
    const std::jthread fourth([&](const std::stop_token& stop) {
      began = true;
      EXPECT_EQ(fault_of([&] { Turn(queue, Urgency::kBackground, stop).read(1, [] {}); }), Fault::kRetry);
      ended = true;
    });
    ASSERT_TRUE(eventually([&] { return began.load(); }));
    std::this_thread::sleep_for(50ms);
    EXPECT_FALSE(ended);
  }
  Turn(queue, Urgency::kAtOnce).read(1, [] {});
  EXPECT_EQ(queue.load(), DiskLoad::kIdle);
}

TEST(DiskQueue, BackgroundWorkGoesOneAtATimeWhileOthersUseTheDisk) {
  DiskQueue queue;
  const Turn first(queue, Urgency::kBackground);
  std::stop_source at_once;
  at_once.request_stop();
  const auto has_room = [&] {
    return !fault_of([&] { Turn(queue, Urgency::kBackground, at_once.get_token()); });
  };
  EXPECT_TRUE(has_room());
  EXPECT_TRUE(eventually([&] {
    Turn(queue, Urgency::kAwaited).read(1, [] {});
    return !has_room();
  }));
}

TEST(DiskQueue, BackgroundWorkRestsForAsLongAsItWorkedWhileOthersUseTheDisk) {
  DiskQueue queue;
  const auto start = Clock::now();
  Turn(queue, Urgency::kBackground).read(1, [&] {
    std::this_thread::sleep_for(100ms);
    Turn(queue, Urgency::kAwaited).read(1, [] {});
  });
  const Turn next(queue, Urgency::kBackground);
  EXPECT_GE(Clock::now() - start, 200ms);
}

TEST(DiskQueue, ADiskIsMerelyBusyOnlyWhileItHasWorkAndGetsThroughIt) {
  DiskQueue queue;
  EXPECT_EQ(queue.load(), DiskLoad::kIdle);
  Turn turn(queue, Urgency::kBulk);
  EXPECT_TRUE(eventually([&] {
    turn.read(1, [] {});
    return queue.load() == DiskLoad::kBusy;
  }));
  turn.read(1, [&] { EXPECT_TRUE(eventually([&] { return queue.load() == DiskLoad::kSlow; })); });
  for (int i = 0; i < 4; ++i) turn.read(1, [] { std::this_thread::sleep_for(100ms); });
  turn.read(1, [&] { EXPECT_EQ(queue.load(), DiskLoad::kSlow); });
}

}  // namespace
}  // namespace corrow
