#include "gateway/roll_call.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/eventually.h"
#include "support/lossy_network.h"

namespace corrow {
namespace {

class RollCallTest : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 20;

  RollCallTest() {
    for (NodeId id = 0; id < kNodes; ++id) {
      directory.add({.id = id});
      serving.push_back(id);
      transports.push_back(network.attach(id));
      nodes.emplace_back(*transports.back(), directory);
    }
  }
  ~RollCallTest() override {
    for (const auto& transport : transports) transport->close();
  }

  LossyNetwork network;
  Directory directory;
  std::vector<NodeId> serving;
  std::vector<std::unique_ptr<Transport>> transports;
  std::deque<RollCall> nodes;
};

TEST_F(RollCallTest, AllHearOfSilentNodesThoughTwoOfThemCallTheRoll) {
  const std::set<NodeId> paused{0, 1, 12};
  for (const NodeId id : paused) network.isolate(id, true);
  ASSERT_TRUE(eventually([&] { return nodes[7].silent(serving) == paused; }));
  EXPECT_EQ(nodes[19].silent(serving), paused);
  EXPECT_EQ(nodes[12].silent(serving), (std::set<NodeId>{0, 1, 2}));

  for (const NodeId id : paused) network.isolate(id, false);
  EXPECT_TRUE(eventually([&] { return nodes[7].silent(serving).empty(); }));
}

TEST_F(RollCallTest, AskingEveryNodeDoesNotMakeEachCallAll) {
  std::atomic<size_t> calls = 0;
  transports.back()->serve("present", [&](const Bytes&, const std::stop_token&) {
    ++calls;
    return Bytes();
  });
  const auto start = Clock::now();
  for (RollCall& node : nodes) node.silent(serving);
  ASSERT_TRUE(eventually([&] { return calls >= 3; }));
  transports.back()->close();
  EXPECT_LE(calls, 3 * ((Clock::now() - start) / 1s + 1));
}

}  // namespace
}  // namespace corrow
