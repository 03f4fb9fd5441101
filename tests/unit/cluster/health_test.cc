#include "membership/health.h"

#include <gtest/gtest.h>

#include "support/eventually.h"
#include "volumes/upload.h"

namespace corrow::cluster {
namespace {

TEST(Health, RanksSoundThenSlowThenFailingThenSilent) {
  Health health;
  health.answered(0, Work::kWrite, 20ms, 10ms);
  health.answered(1, Work::kWrite, 10s, 10ms);
  health.overdue(2, Work::kWrite, 20s);
  health.failed(3, Work::kWrite, 10s);
  health.call_started(4);
  health.call_ended(4, 1s, false, false);
  EXPECT_EQ(health.standing(0, Work::kWrite), Standing());
  for (NodeId node = 0; node < 4; ++node)
    EXPECT_LT(health.standing(node, Work::kWrite), health.standing(node + 1, Work::kWrite));
  EXPECT_EQ(health.standing(2, Work::kSearch), Standing());
  EXPECT_TRUE(health.standing(4, Work::kSearch).silent);
}

TEST(Health, TheStatusJoinsWhatSeveralNodesSee) {
  Json reports = Json::array();
  for (const Duration waited : {20s, 10s}) {
    Health health;
    health.overdue(1, Work::kWrite, waited);
    health.failed(2, Work::kWrite, waited);
    for (const Json& report : health.report()) reports.push_back(report);
  }
  EXPECT_EQ(sum_up_health(reports, std::array<NodeId, 2>{0, 1}),
            Json::parse(R"([{"node": 1, "work": "write", "state": "slow", "seconds": 20, "seen_by": 2}])"));
}

TEST(Health, OnlyAnAnswerShowsANodeToBeQuicker) {
  Health health;
  health.answered(1, Work::kWrite, 20s, 10ms);
  health.overdue(1, Work::kWrite, 1s);
  EXPECT_EQ(health.standing(1, Work::kWrite).lag, 20s);
  health.answered(1, Work::kWrite, 10s, 10ms);
  EXPECT_EQ(health.standing(1, Work::kWrite).lag, 10s);
  health.answered(1, Work::kWrite, 1min, 1min);  // On time, but asked before the trouble began.
  EXPECT_EQ(health.standing(1, Work::kWrite).lag, 10s);
  std::this_thread::sleep_for(2ms);
  health.answered(1, Work::kWrite, 1ms, 10ms);
  EXPECT_EQ(health.standing(1, Work::kWrite), Standing());
}

TEST(Health, ALapseWearsOffAndEachRelapseLastsLonger) {
  Health health;
  for (const Duration least : {20ms, 80ms, 320ms}) {
    const auto start = Clock::now();
    for (int together = 0; together < 10; ++together) health.overdue(1, Work::kRead, 5ms);
    ASSERT_TRUE(eventually([&] { return health.standing(1, Work::kRead) == Standing(); }));
    EXPECT_GE(Clock::now() - start, least);
    EXPECT_LT(Clock::now() - start, 20s);  // As ten relapses would be.
    std::this_thread::sleep_for(6ms);
  }
}

TEST(Health, WhatIsUsualDependsOnTheWorkAndItsSize) {
  Health health;
  for (const Duration took : {1ms, 2ms, 900ms}) health.learn(Work::kRead, took, 1000);
  health.learn(Work::kRead, 50ms, 2 << 20);
  health.learn(Work::kBulkRead, 70ms, 1000);
  EXPECT_EQ(health.usual(Work::kRead, 2000), 2ms);
  EXPECT_EQ(health.usual(Work::kRead, 3 << 20), 50ms);
}

// Pauses the nodes until all are found silent, and as long again. Returns the time that it took to find them.
Duration time_to_notice(Health& health, const std::vector<NodeId>& nodes) {
  const auto start = Clock::now();
  for (const NodeId node : nodes) health.call_started(node);
  const auto is_silent = [&](NodeId node) { return health.standing(node, Work::kRead).silent; };
  while (!std::ranges::all_of(nodes, is_silent)) health.next_pings({});
  const Duration took = Clock::now() - start;
  std::this_thread::sleep_for(took);
  for (const NodeId node : nodes) {
    health.ping_ended(node, /*answered=*/true);
    health.call_ended(node, 2 * took, /*answered=*/true, /*cancelled=*/false);
  }
  return took;
}

TEST(Health, OnePauseAfterAnotherIsStillNoticedSoon) {
  Health health;
  NodeId node = 0;
  while (node < 8) time_to_notice(health, {node++});
  // A busy machine may hold up some tries.
  EXPECT_TRUE(eventually([&] { return time_to_notice(health, {node++}) < 300ms; }));
}

TEST(Health, NodesThatAreLateTogetherEarnMorePatience) {
  Health health;
  NodeId node = 0;
  EXPECT_TRUE(eventually([&] { return time_to_notice(health, {node++, node++, node++}) > 500ms; }));
}

TEST(WritePatience, IsLongerForWhatWouldCostMoreToSendAgain) {
  const Health health;
  EXPECT_EQ(WritePatience(health, 1, 8 << 20).silence, 300ms);
  EXPECT_EQ(WritePatience(health, 2, 8 << 20).silence, 600ms);
  EXPECT_GT(WritePatience(health, 1, 100 << 20).silence, 5s);
}

TEST(WritePatience, FollowsABusyClusterButNotOneSlowNode) {
  Health health;
  for (int write = 0; write < 20; ++write) {
    for (const Duration took : {10ms, 10ms, 2000ms}) health.learn(Work::kWrite, took);
  }
  EXPECT_EQ(WritePatience(health, 1, 1000).silence, 300ms);
  for (int part = 0; part < 20; ++part) health.learn(Work::kWrite, 1s);
  EXPECT_EQ(WritePatience(health, 1, 1000).silence, 4s);
  for (int part = 0; part < 20; ++part) health.learn(Work::kWrite, 10ms);
  EXPECT_EQ(WritePatience(health, 1, 1000).silence, 300ms);
}

TEST(WritePatience, TwoNodesOrAnyMinorityCanBeBehindTheOthers) {
  EXPECT_EQ(usual_among({2s, 400ms, 5ms}), 5ms);
  EXPECT_EQ(usual_among({2s, 1s, 1s}), 1s);
  EXPECT_EQ(usual_among({1s, 1s, 1s, 5ms, 5ms, 5ms, 5ms, 5ms, 5ms, 5ms}), 5ms);
  EXPECT_EQ(usual_among({1s, 1s, 1s, 1s, 1s, 1s, 5ms, 5ms, 5ms, 5ms}), 1s);
}

}  // namespace
}  // namespace corrow::cluster
