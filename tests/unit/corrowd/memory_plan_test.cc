#include "corrowd/memory_plan.h"

#include <gtest/gtest.h>

namespace corrow {
namespace {

TEST(MemoryPlan, TheBudgetsFitEveryMachineOf4GBOrMore) {
  // A kernel keeps some of the four.
  for (uint64_t memory = 3'900'000'000; memory < uint64_t{1} << 40; memory += memory / 10) {
    for (const unsigned cores : {1, 2, 4, 64}) {
      const MemoryPlan plan(memory, cores);
      const uint64_t sum =
          plan.arriving + plan.arrived + 2 * plan.for_method + plan.appends + plan.loads + plan.reading;
      EXPECT_LT(plan.requests, plan.reading);
      EXPECT_GT(plan.requests, 600 << 20);
      EXPECT_LE(sum + MemoryPlan::kRestBytes, memory) << cores << " cores";
    }
  }
}

TEST(MemoryPlan, ALargeMachineHasAThirdForSketchesAndALoadForEachCore) {
  const MemoryPlan plan(uint64_t{48} << 30, 8);
  EXPECT_EQ(plan.cache, uint64_t{16} << 30);
  EXPECT_EQ(plan.loads, uint64_t{6} << 30);
  EXPECT_EQ(plan.appends, uint64_t{1} << 30);
}

TEST(MemoryPlan, MessagesDoNotPileUpBeforeAFewCoresOfALargeMachine) {
  const MemoryPlan plan(uint64_t{128} << 30, 2);
  EXPECT_LE(plan.arriving + plan.arrived, uint64_t{1200} << 20);
}

}  // namespace
}  // namespace corrow
