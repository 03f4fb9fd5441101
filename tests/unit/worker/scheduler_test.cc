#include "worker/scheduler.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <latch>
#include <semaphore>

#include "support/eventually.h"

namespace corrow {
namespace {

Admission no_calls("calls", {});

TEST(Scheduler, CheapWorkRunsWhileDearWorkHoldsEveryThread) {
  std::latch release(1);
  std::binary_semaphore ran(0);
  Scheduler scheduler(1, no_calls);
  for (int i = 0; i < 50; ++i) scheduler.post("scanner", {kDear}, [&] { release.wait(); });
  scheduler.post("analyst", {}, [&] { ran.release(); });
  EXPECT_TRUE(ran.try_acquire_for(30s));
  release.count_down();
}

TEST(Scheduler, AUnitRunsOnItsCallersThreadOnlyWhileACoreIsFree) {
  Scheduler scheduler(1, no_calls);
  int ran = 0;
  scheduler.run_here_if_idle("analyst", {}, [&, caller = gettid()] {
    ++ran;
    EXPECT_EQ(gettid(), caller);
    EXPECT_FALSE(Scheduler::can_give_way());
    std::jthread([&] { scheduler.run_here_if_idle("another", {}, [&] { ++ran; }); });
  });
  EXPECT_EQ(ran, 1);
}

TEST(Scheduler, AScriptInALongQueueIsNoFlood) {
  Admission calls("calls", {.each_user = 50, .all = 50});
  std::vector<Admission::Ticket> tickets(50);
  for (int i = 0; i < 50; ++i) tickets[i] = calls.admit(i < 10 ? "script" : std::to_string(i));
  Scheduler scheduler(1, calls);
  bool ran = false;
  scheduler.run_here_if_idle("script", {}, [&] { ran = true; });
  EXPECT_TRUE(ran);
}

class Flood : public testing::Test {
 protected:
  static constexpr int kCores = 5;

  Flood() {
    for (int i = 0; i < 20; ++i) tickets_.push_back(calls_.admit("flooder"));
  }
  ~Flood() override { release_.count_down(); }

  void hold_every_core(const std::string& user) {
    for (int i = 0; i < (user == "flooder" ? 20 : kCores); ++i) {
      scheduler_.post(user, {}, [this] {
        started_.release();
        release_.wait();
      });
    }
    for (int i = 0; i < kCores; ++i) EXPECT_TRUE(started_.try_acquire_for(30s));
  }

  Admission calls_{"calls", {.each_user = 20, .all = 20}};
  std::vector<Admission::Ticket> tickets_;
  std::counting_semaphore<> started_{0};
  std::counting_semaphore<> served_{0};
  std::latch release_{1};
  Scheduler scheduler_{kCores, calls_};
};

TEST_F(Flood, GetsEveryCoreOfAnIdleNodeAndLeavesOthersTheirThreads) {
  hold_every_core("flooder");
  scheduler_.post("analyst", {}, [this] { served_.release(); });
  EXPECT_TRUE(served_.try_acquire_for(30s));
}

TEST_F(Flood, SlowsDownButGoesOnWhileOthersNeedMostCores) {
  hold_every_core("analyst");
  const auto start = Clock::now();
  for (int i = 0; i < 24; ++i) scheduler_.post("flooder", {}, [this] { served_.release(); });
  for (int i = 0; i < 24; ++i) EXPECT_TRUE(served_.try_acquire_for(30s));
  EXPECT_GT(Clock::now() - start, 100ms);
}

class Dearer : public testing::TestWithParam<Duration> {};
INSTANTIATE_TEST_SUITE_P(Scheduler, Dearer, testing::Values(300ms, kDear));

// A unit that reads from a disk leaves its core free, so no priority in the kernel would hold the others
// back.
TEST_P(Dearer, WorkSlowsDownButGoesOnWhileACheapUnitRuns) {
  constexpr int kUnits = 8;
  std::latch holding(1), done(kUnits);
  Scheduler scheduler(1, no_calls);
  scheduler.post("analyst", {10ms}, [&] {
    holding.count_down();
    done.wait();
  });
  holding.wait();
  const auto start = Clock::now();
  for (int i = 0; i < kUnits; ++i) scheduler.post("scanner", {GetParam()}, [&] { done.count_down(); });
  done.wait();
  EXPECT_GT(Clock::now() - start, 100ms);
}

// Units that compute until they are stopped, and more of them than any lane has threads.
class Endless : public testing::TestWithParam<bool> {
 protected:
  static constexpr int kUnits = 8;
  static constexpr int kThreads = 3;
  static constexpr int kLineThreads = 2;

  Endless() {
    for (int i = 0; i < kUnits; ++i)
      scheduler_.post("heavy", {GetParam() ? kDear : 0s}, [this] { compute(); });
    resumed_.wait();
  }
  ~Endless() override {
    stop_.request_stop();
    ended_.wait();
  }

  void compute() {
    for (int turn = 0; !stop_.stop_requested(); ++turn) {
      if (turn > 0) {
        EXPECT_LE(++at_work_, kLineThreads);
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
  std::latch line_held_{kLineThreads};
  Scheduler scheduler_{1, no_calls};
};
INSTANTIATE_TEST_SUITE_P(Scheduler, Endless, testing::Bool());

TEST_P(Endless, OthersGetEveryThreadAtTheHighPriority) {
  for (int i = 0; i < kThreads; ++i) {
    scheduler_.post("analyst", {}, [this] {
      EXPECT_EQ(getpriority(PRIO_PROCESS, gettid()), std::max(3, niceness_));
      holding_.arrive_and_wait();
    });
  }
  holding_.wait();
}

TEST_P(Endless, OthersGetTurnsInTheLineAndAStoppedUnitNeedsNone) {
  for (int i = 0; i < kLineThreads; ++i) {
    scheduler_.post("scanner", {kDear}, [this] {
      line_held_.count_down();
      release_.wait();
    });
  }
  line_held_.wait();
  EXPECT_EQ(at_work_, 0);
  stop_.request_stop();
  ended_.wait();
  release_.count_down();
}

TEST(Scheduler, ABusyUserLosesThePriorityOnlyBesideOthers) {
  static thread_local Duration worked;
  Scheduler scheduler(1, no_calls, [] { return worked; });
  auto runs_at_once = [&](const std::string& user, Duration work) {
    bool ran = false;
    scheduler.run_here_if_idle(user, {}, [&] { worked += work, ran = true; });
    return ran;
  };
  EXPECT_TRUE(runs_at_once("script", 1h));
  EXPECT_TRUE(runs_at_once("script", 1h));
  EXPECT_TRUE(runs_at_once("analyst", 1min));
  EXPECT_FALSE(runs_at_once("script", 1h));
  EXPECT_TRUE(runs_at_once("analyst", 1min));
}

TEST(Scheduler, WaitingDoesNotUseUpTheFirstTurn) {
  Scheduler(1, no_calls).post("analyst", {}, [] {
    std::this_thread::sleep_for(2 * kShortWork);
    EXPECT_FALSE(Scheduler::turn_is_over());
  });
}

// Units are queued while all threads of the line are held. Then one thread runs them, in the order of its
// choice.
class Line : public testing::Test {
 protected:
  Line() {
    for (int call = 0; call < 20; ++call) tickets_.push_back(calls_.admit("flooder"));
    for (std::latch* until : {&queued_, &ended_}) {
      scheduler_.post("holder", {kDear}, [this, until] {
        held_.count_down();
        until->wait();
      });
    }
    held_.wait();
  }
  ~Line() override { ended_.count_down(); }

  void post(char name, const Rank& rank, int units, const std::string& user = "ada",
            const std::stop_token& stop = {}) {
    for (int unit = 0; unit < units; ++unit, ++posted_)
      scheduler_.post(user, rank, [=, this] { order_ += name, ran_.release(); }, stop);
  }
  std::string order() {
    queued_.count_down();
    for (int unit = 0; unit < posted_; ++unit) ran_.acquire();
    return order_;
  }

  Admission calls_{"calls", {.each_user = 20, .all = 20}};
  std::vector<Admission::Ticket> tickets_;
  std::latch held_{2}, queued_{1}, ended_{1};
  std::counting_semaphore<> ran_{0};
  int posted_ = 0;
  std::string order_;
  Scheduler scheduler_{1, calls_};
};

TEST_F(Line, DearSearchesEndOneAfterAnotherByTheirPlacesWhateverTheOrderOfTheirCalls) {
  for (int round = 0; round < 3; ++round) {
    for (const char name : {'c', 'a', 'b'}) post(name, {.size = 4s, .place = name * 1ns}, 1, {name});
  }
  EXPECT_EQ(order(), "aaabbbccc");
}

TEST_F(Line, ASearchThatIsTakenForDearDoesNotWaitForThoseThatAre) {
  post('a', {ranked_size(1h, 1s)}, 2);
  post('b', {ranked_size(3s, 1s)}, 2);
  post('c', {ranked_size(1h, 50ms)}, 2);
  EXPECT_EQ(order(), "ccbbaa");
}

TEST_F(Line, AFloodGetsEveryOtherTurn) {
  post('f', {}, 3, "flooder");
  post('a', {4s}, 3);
  EXPECT_THAT(order(), testing::AnyOf("afafaf", "fafafa"));
}

TEST_F(Line, WhatIsAbandonedLeavesAtOnce) {
  std::stop_source abandon;
  post('a', {4s}, 2);
  post('b', {64s}, 2, "bob", abandon.get_token());
  abandon.request_stop();
  EXPECT_EQ(order(), "bbaa");
}

TEST_F(Line, ItMovesOnlyForThoseWhoWaitForOthers) {
  const Rank served{.size = 4s, .place = 1s}, waiting{.size = 4s, .place = 2s};
  EXPECT_FALSE(scheduler_.serves_others(waiting));
  post('a', served, 2);
  order();
  EXPECT_FALSE(scheduler_.serves_others(served));
  EXPECT_TRUE(
      eventually([&] { return scheduler_.post("ada", served, [] {}), scheduler_.serves_others(waiting); }));
}

TEST(Scheduler, ANewcomerGoesAheadOfAQueueThatHasHadItsTurn) {
  constexpr int kQueued = 200;
  std::counting_semaphore<> turns(0);
  std::atomic<int> finished = 0;
  std::promise<int> finished_before_newcomer;
  Scheduler scheduler(1, no_calls);
  const auto arrival = Clock::now();
  for (int i = 0; i < kQueued; ++i) {
    scheduler.post("flooder", {.began = arrival}, [&] {
      turns.acquire();
      for (const Duration start = thread_time(); thread_time() - start < 1ms;) {
      }
      ++finished;
    });
  }
  scheduler.post("newcomer", {.began = arrival + 1ms}, [&] { finished_before_newcomer.set_value(finished); });
  turns.release(10);
  auto answer = finished_before_newcomer.get_future();
  EXPECT_EQ(answer.wait_for(30s), std::future_status::ready);
  turns.release(kQueued);
  EXPECT_LE(answer.get(), 10);
}

}  // namespace
}  // namespace corrow
