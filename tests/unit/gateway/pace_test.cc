#include "gateway/pace.h"

#include <gmock/gmock.h>

namespace corrow {
namespace {

Pace::Latencies search(NodeId nodes, Duration of_node_3) {
  Pace::Latencies latencies;
  for (NodeId node = 0; node < nodes; ++node)
    latencies.emplace_back(node, node == 3 ? of_node_3 : 40ms + node * 100us);
  return latencies;
}

TEST(Pace, WeighsOnlyANodeThatLagsAndForgetsOnceItKeepsUp) {
  Pace pace;
  for (int i = 0; i < 5; ++i) pace.observe(search(100, 400ms));
  EXPECT_THAT(pace.weights(), testing::ElementsAre(testing::Pair(3, testing::Gt(2))));
  for (int i = 0; i < 100; ++i) pace.observe(search(100, 40ms));
  EXPECT_THAT(pace.weights(), testing::IsEmpty());
}

TEST(Pace, LearnsNothingFromASearchOfFewNodes) {
  Pace pace;
  pace.observe(search(7, 400ms));
  EXPECT_THAT(pace.weights(), testing::IsEmpty());
}

}  // namespace
}  // namespace corrow
