#include "cluster/write_pace.h"

#include <gtest/gtest.h>

namespace corrow::cluster {
namespace {

TEST(WritePace, WaitsLongerForWhatWouldCostMoreToSendAgain) {
  const WritePace pace;
  EXPECT_EQ(pace.patience(1, 8 << 20).stalled, 300ms);
  EXPECT_EQ(pace.patience(2, 8 << 20).stalled, 600ms);
  EXPECT_GT(pace.patience(1, 100 << 20).stalled, 5s);
}

TEST(WritePace, FollowsABusyClusterButNotOneSlowNode) {
  WritePace pace;
  for (int write = 0; write < 20; ++write) {
    for (const Duration took : {10ms, 10ms, 2000ms}) pace.observe(took);
  }
  EXPECT_EQ(pace.patience(1, 1000).stalled, 300ms);
  for (int part = 0; part < 20; ++part) pace.observe(1s);
  EXPECT_EQ(pace.patience(1, 1000).stalled, 4s);
  for (int part = 0; part < 20; ++part) pace.observe(10ms);
  EXPECT_EQ(pace.patience(1, 1000).stalled, 300ms);
}

TEST(WritePace, UpToTwoNodesCanBeBehindTheOthers) {
  const WritePace::Patience patience = WritePace().patience(1, 1000);
  EXPECT_EQ(patience.behind({5ms, 400ms, 5ms}), 300ms);
  EXPECT_EQ(patience.behind({2s, 400ms, 5ms}), 300ms);
  EXPECT_EQ(patience.behind({2s, 1s, 1s}), 4s);
  EXPECT_EQ(patience.behind({1s, 1s, 1s, 5ms, 5ms, 5ms}), 4s);
}

}  // namespace
}  // namespace corrow::cluster
