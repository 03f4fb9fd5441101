#include "gateway/stragglers.h"

#include <gtest/gtest.h>

namespace corrow {
namespace {

TEST(Stragglers, ACallIsLateOnlyBesideMostOfTheOthers) {
  Stragglers stragglers(100, 1000);
  for (int i = 1; i < 75; ++i) stragglers.answered(i * 1ms);
  EXPECT_FALSE(stragglers.grant(10s, 10));
  stragglers.answered(75ms);
  EXPECT_FALSE(stragglers.grant(100ms, 10));
  EXPECT_TRUE(stragglers.grant(110ms, 10));
}

TEST(Stragglers, HedgesStopAtAboutAnEighthOfTheRows) {
  Stragglers stragglers(100, 1000);
  for (int i = 0; i < 75; ++i) stragglers.answered(1ms);
  int granted = 0;
  for (int i = 0; i < 25; ++i) granted += stragglers.grant(1s, 10);
  EXPECT_EQ(granted, 13);
}

}  // namespace
}  // namespace corrow
