#include "worker/scheduler.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <latch>
#include <semaphore>

namespace corrow {
namespace {

Admission no_calls("calls", {});

TEST(Scheduler, ShortWorkRunsWhileLongWorkHoldsEveryThread) {
  std::latch release(1);
  std::binary_semaphore ran(0);
  Scheduler scheduler(1, no_calls);
  for (int i = 0; i < 50; ++i) scheduler.post("scanner", true, Clock::now(), [&] { release.wait(); });
  scheduler.post("analyst", false, Clock::now(), [&] { ran.release(); });
  EXPECT_TRUE(ran.try_acquire_for(30s));
  release.count_down();
}

TEST(Scheduler, AUnitRunsOnItsCallersThreadOnlyWhileACoreIsFree) {
  Scheduler scheduler(1, no_calls);
  int ran = 0;
  scheduler.run_here_if_idle("analyst", Clock::now(), [&, caller = gettid()] {
    ++ran;
    EXPECT_EQ(gettid(), caller);
    EXPECT_FALSE(Scheduler::can_give_way());
    std::jthread([&] { scheduler.run_here_if_idle("another", Clock::now(), [&] { ++ran; }); });
  });
  EXPECT_EQ(ran, 1);
}

TEST(Scheduler, AScriptInALongQueueIsNoFlood) {
  Admission calls("calls", {.each_user = 50, .all = 50});
  std::vector<Admission::Ticket> tickets(50);
  for (int i = 0; i < 50; ++i) tickets[i] = calls.admit(i < 10 ? "script" : std::to_string(i));
  Scheduler scheduler(1, calls);
  bool ran = false;
  scheduler.run_here_if_idle("script", Clock::now(), [&] { ran = true; });
  EXPECT_TRUE(ran);
}

class Flood : public testing::Test {
 protected:
  static constexpr int kCores = 5;

  Flood() { make_calls(); }
  ~Flood() override { release_.count_down(); }

  void make_calls() {
    for (int i = 0; i < 20; ++i) tickets_.push_back(calls_.admit("flooder"));
  }

  bool analyst_is_served(bool long_running) {
    std::promise<void> served;
    auto done = served.get_future();
    scheduler_.post("analyst", long_running, Clock::now(),
                    [served = std::move(served)]() mutable { served.set_value(); });
    return done.wait_for(30s) == std::future_status::ready;
  }

  void flood(bool long_running = true) {
    for (int i = 0; i < 20; ++i) {
      scheduler_.post("flooder", long_running, Clock::now(), [this] {
        started_.release();
        release_.wait();
      });
    }
  }

  Admission calls_{"calls", {.each_user = 20, .all = 20}};
  std::vector<Admission::Ticket> tickets_;
  std::counting_semaphore<> started_{0};
  std::latch first_release_{1};
  std::latch release_{1};
  Scheduler scheduler_{kCores, calls_};
};

TEST_F(Flood, GetsEveryCoreOfAnIdleNode) {
  flood();
  for (int i = 0; i < kCores; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
}

TEST_F(Flood, GetsHalfTheCoresWhileAnotherUserSearches) {
  scheduler_.post("analyst", false, Clock::now(), [] {});
  flood();
  for (int i = 0; i < kCores / 2; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
  EXPECT_FALSE(started_.try_acquire_for(100ms));
  EXPECT_TRUE(analyst_is_served(/*long_running=*/true));
}

TEST_F(Flood, ItsOwnFirstCallsDoNotHideTheOtherUser) {
  scheduler_.post("analyst", false, Clock::now(), [] {});
  tickets_.clear();
  scheduler_.post("flooder", false, Clock::now(), [] {});
  make_calls();
  flood();
  for (int i = 0; i < kCores / 2; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
  EXPECT_FALSE(started_.try_acquire_for(100ms));
}

TEST_F(Flood, LeavesTheShortLaneOfAnIdleNodeFree) {
  flood(/*long_running=*/false);
  for (int i = 0; i < kCores; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
  EXPECT_TRUE(analyst_is_served(/*long_running=*/false));
}

TEST_F(Flood, WhatItQueuedEarlierGivesWayToo) {
  constexpr int kThreads = kCores + 2;
  for (int i = 0; i < kThreads; ++i) {
    scheduler_.post("flooder", true, Clock::now(), [this] {
      started_.release();
      first_release_.wait();
    });
  }
  for (int i = 0; i < kThreads; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
  flood();
  EXPECT_TRUE(analyst_is_served(/*long_running=*/false));
  // The scheduler forgets a user after a second, and the flood's threads may wait longer for a core.
  const std::jthread analyst = run_periodically("analyst", 10ms, [this](const std::stop_token&) {
    scheduler_.post("analyst", false, Clock::now(), [] {});
  });
  first_release_.count_down();
  for (int i = 0; i < kCores / 2; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
  EXPECT_FALSE(started_.try_acquire_for(100ms));
}

TEST_F(Flood, SlowsDownButGoesOnWhileShortWorkNeedsMostCores) {
  for (int i = 0; i < kCores; ++i) {
    scheduler_.post("analyst", false, Clock::now(), [this] {
      started_.release();
      release_.wait();
    });
  }
  for (int i = 0; i < kCores; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
  const auto start = Clock::now();
  scheduler_.post("analyst", true, start, [] {});  // However long that took, the analyst is still searching.
  for (int i = 0; i < 10; ++i) scheduler_.post("flooder", true, start, [this] { started_.release(); });
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
  EXPECT_GT(Clock::now() - start, 100ms);
}

// Units that compute until they are stopped, and more of them than any lane has threads.
class Endless : public testing::TestWithParam<bool> {
 protected:
  static constexpr int kUnits = 8;
  static constexpr int kThreads = 3;

  Endless() {
    for (int i = 0; i < kUnits; ++i)
      scheduler_.post("heavy", GetParam(), Clock::now(), [this] { compute(); });
    resumed_.wait();
  }
  ~Endless() override {
    stop_.request_stop();
    ended_.wait();
  }

  void compute() {
    for (int turn = 0; !stop_.stop_requested(); ++turn) {
      if (turn > 0) {
        EXPECT_LE(++at_work_, kThreads);
      }
      if (turn == 1) {
        EXPECT_EQ(getpriority(PRIO_PROCESS, gettid()), std::max(16, niceness_));
        resumed_.count_down();
      }
      while (!Scheduler::turn_is_over()) {
      }
      if (turn > 0) --at_work_;
      scheduler_.give_way(stop_.get_token());
    }
    ended_.count_down();
  }

  const int niceness_ = getpriority(PRIO_PROCESS, gettid());
  std::atomic<int> at_work_ = 0;
  std::stop_source stop_;
  std::latch resumed_{kUnits};
  std::latch ended_{kUnits};
  std::latch release_{1};
  std::latch holding_{kThreads};
  Scheduler scheduler_{1, no_calls};
};
INSTANTIATE_TEST_SUITE_P(Scheduler, Endless, testing::Bool());

TEST_P(Endless, OthersGetEveryThreadOfTheShortLaneAtItsPriority) {
  for (int i = 0; i < kThreads; ++i) {
    scheduler_.post("analyst", false, Clock::now(), [this] {
      EXPECT_EQ(getpriority(PRIO_PROCESS, gettid()), std::max(3, niceness_));
      holding_.arrive_and_wait();
    });
  }
  holding_.wait();
}

TEST_P(Endless, OthersGetLongTurnsAndAStoppedUnitNeedsNone) {
  for (int i = 0; i < kThreads; ++i) {
    scheduler_.post("scanner", true, Clock::now(), [this] {
      holding_.count_down();
      release_.wait();
    });
  }
  holding_.wait();
  EXPECT_EQ(at_work_, 0);
  stop_.request_stop();
  ended_.wait();
  release_.count_down();
}

TEST(Scheduler, WaitingDoesNotUseUpTheFirstTurn) {
  Scheduler(1, no_calls).post("analyst", false, Clock::now(), [] {
    std::this_thread::sleep_for(2 * kShortWork);
    EXPECT_FALSE(Scheduler::turn_is_over());
  });
}

constexpr int kUsers = 60;
constexpr int kUnitsEach = 40;

// The users of the first third of all units of long work. `began` is by user.
std::vector<int> first_long_turns(const std::function<Duration(int)>& began) {
  constexpr int kThreads = 3;
  static thread_local Duration worked;
  std::vector<int> order;
  {
    std::latch held(kThreads), queued(1), finished(kUsers * kUnitsEach);
    Scheduler scheduler(1, no_calls, [] { return worked; });
    // One thread runs them all, so that they end in the order in which they are chosen.
    for (int thread = 0; thread < kThreads; ++thread) {
      scheduler.post("holder", true, Clock::now(), [&, thread] {
        held.count_down();
        (thread == 0 ? queued : finished).wait();
      });
    }
    held.wait();
    const auto start = Clock::now();
    for (int unit = 0; unit < kUsers * kUnitsEach; ++unit) {
      const int user = unit % kUsers;
      scheduler.post(std::to_string(user), true, start + began(user), [&, user] {
        worked += 100us;
        order.push_back(user);
        finished.count_down();
      });
    }
    queued.count_down();
  }
  order.resize(order.size() / 3);
  return order;
}

TEST(Scheduler, ASearchThatIsTakenForLongDoesNotWaitForThoseThatAre) {
  constexpr int kLast = kUsers - 1;
  const auto first_third = first_long_turns([](int user) {
    return user * 1s + Scheduler::yields(2 * kLongWork, user == kLast ? kShortWork : 2 * kLongWork);
  });
  EXPECT_EQ(std::ranges::count(first_third, kLast), kUnitsEach);
}

TEST(Scheduler, OfManyLongSearchesTheOldestFinishFirstAndNoneStandsStill) {
  const auto first_third = first_long_turns([](int user) { return user * 1us; });
  EXPECT_EQ(std::ranges::count(first_third, 0), kUnitsEach);
  for (int user = 0; user < kUsers; ++user) EXPECT_GT(std::ranges::count(first_third, user), 0) << user;
}

class EitherLane : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Scheduler, EitherLane, testing::Bool());

TEST_P(EitherLane, ANewcomerGoesAheadOfAQueueThatHasHadItsTurn) {
  constexpr int kQueued = 200;
  std::counting_semaphore<> turns(0);
  std::atomic<int> finished = 0;
  std::promise<int> finished_before_newcomer;
  Scheduler scheduler(1, no_calls);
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
