#include "index/memory_cache.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "base/error.h"
#include "support/dice.h"

namespace corrow {
namespace {

using Use = MemoryCache::Use;

// It has room for ten values of the usual size.
class Cache : public testing::Test {
 protected:
  static constexpr size_t kUsual = 100'000, kCapacity = 10 * kUsual + kUsual / 2;

  struct Value {
    uint64_t number;
    size_t size;
    size_t bytes() const { return size; }
  };

  // Returns whether it had to be made.
  bool use(uint64_t number, Use how = Use::kWanted, size_t size = kUsual) {
    bool made = false;
    EXPECT_EQ(
        cache.get({.detail = number}, [&] { return made = true, Value{number, size}; }, how)->number, number);
    EXPECT_LE(held, kCapacity);
    return made;
  }
  // Returns how many had to be made.
  int scan(uint64_t first, uint64_t end) {
    int made = 0;
    for (; first < end; ++first) made += use(first);
    return made;
  }

  Counter held{0};
  MemoryCache cache{kCapacity, held};
};

TEST_F(Cache, WhatWasUsedLongestAgoGoesFirst) {
  EXPECT_EQ(scan(0, 10), 10);
  EXPECT_FALSE(use(0));
  EXPECT_TRUE(use(10));
  for (uint64_t number = 0; number <= 10; ++number) EXPECT_EQ(cache.has({.detail = number}), number != 1);
}

TEST_F(Cache, KeepsNothingInWhatItHasLent) {
  scan(0, 10);
  cache.lend(6 * kUsual);
  EXPECT_TRUE(use(10));
  for (uint64_t number = 0; number <= 10; ++number) EXPECT_EQ(cache.has({.detail = number}), number > 6);
  cache.lend(0);
  scan(20, 26);
  EXPECT_TRUE(cache.has({.detail = 7}));
}

TEST_F(Cache, AScanOfMoreThanFitsKeepsAPart) {
  scan(0, 25);
  for (int turn = 0; turn < 5; ++turn) EXPECT_EQ(scan(0, 25), 15);
}

TEST_F(Cache, WhatIsWantedAgainReplacesWhatIsNot) {
  scan(0, 8), scan(100, 110);
  scan(0, 8), scan(0, 8);
  EXPECT_EQ(scan(0, 8), 0);
}

TEST_F(Cache, ARefusalCountsAsAUse) {
  scan(0, 20);
  EXPECT_TRUE(cache.admits({.detail = 100}, kUsual));
  EXPECT_FALSE(cache.admits({.detail = 0}, kUsual));
  EXPECT_TRUE(cache.admits({.detail = 0}, kUsual));
  EXPECT_EQ(scan(10, 20), 0);
}

TEST_F(Cache, AValueInPassingTakesOnlyFreeRoomAndGoesFirst) {
  scan(0, 9);
  use(100, Use::kInPassing), use(101, Use::kInPassing);
  EXPECT_TRUE(cache.has({.detail = 100}));
  EXPECT_FALSE(cache.has({.detail = 101}));
  use(9);
  EXPECT_EQ(scan(0, 10), 0);
}

TEST_F(Cache, AValueTooLargeDropsNothingAndIsSharedWhileInUse) {
  scan(0, 10);
  const auto in_use = cache.get({.detail = 100}, [] { return Value{100, 2 * kCapacity}; });
  EXPECT_FALSE(use(100));
  EXPECT_EQ(scan(0, 10), 0);
}

TEST_F(Cache, AFailureIsNotRemembered) {
  EXPECT_THROW(cache.get({}, []() -> Value { fail(Fault::kRetry, "no holder answers"); }), Error);
  EXPECT_TRUE(use(0));
  EXPECT_FALSE(use(0));
}

TEST_F(Cache, ManyThreadsShareOneMaking) {
  constexpr int kThreads = 8;
  std::atomic<int> made = 0;
  std::latch started(kThreads);
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&] {
      started.count_down();
      cache.get({}, [&] {
        started.wait();
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
        return ++made, Value{0, kUsual};
      });
    });
  }
  threads.clear();
  EXPECT_EQ(made, 1);
}

// They use more keys than it remembers.
TEST_F(Cache, ThreadsGetTheirOwnValuesWithinTheCapacity) {
  std::vector<std::jthread> threads;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    threads.emplace_back([&, seed] {
      Dice dice(seed);
      for (int turn = 0; turn < 20'000; ++turn)
        use(dice.below(dice.pick({20, 1 << 20})), dice.pick({Use::kWanted, Use::kInPassing}),
            dice.below(3 * kUsual));
    });
  }
  threads.clear();
  use(1 << 21, Use::kWanted, kCapacity - 1000);
  EXPECT_LT(cache.room(), 1000);
  EXPECT_TRUE(cache.has({.detail = 1 << 21}));
}

}  // namespace
}  // namespace corrow
