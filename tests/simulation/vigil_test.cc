// The rules of liveness in clusters of up to 1,000 nodes, in simulated time. A seed fixes the whole run.

#include "membership/vigil.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

namespace corrow::cluster {
namespace {

using testing::IsEmpty;

constexpr int kDownAfter = Vigil::kFewestRounds;
constexpr int kStepsInRound = 4;
constexpr NodeId kRacks = 5;

// Each node has its rounds at a step of its own. Whatever the network does, all can commit.
class Vigils : public testing::TestWithParam<std::tuple<NodeId, int>> {
 protected:
  Vigils() {
    for (NodeId node = 0; node < size_; ++node) {
      nodes_[node] = {.rack = std::to_string(node % kRacks), .incarnation = node + 1U, .up = true};
      vigils_.emplace_back(Process{node, node + 1U}, kDownAfter);
      phases_.push_back(random_() % kStepsInRound);
    }
    ring_ = Ring(nodes_);
    run(kDownAfter);
  }

  void run(int rounds) {
    for (const int end = step_ + rounds * kStepsInRound; step_ < end; ++step_) {
      for (const auto& [to, from, pong] : std::exchange(late_[step_], {})) vigils_[to].hear(from, pong);
      for (NodeId node = 0; node < size_; ++node) {
        if (!stopped_.contains(node) && step_ % kStepsInRound == phases_[node]) take_turn(node);
      }
    }
  }

  std::optional<Pong> call(NodeId from, NodeId to, const Ping& ping) {
    ++calls_;
    if (stopped_.contains(to) || (from != to && is_cut_(from, to))) return std::nullopt;
    return vigils_[to].answer(ping);
  }

  void take_turn(NodeId node) {
    for (const auto& [to, ping] : vigils_[node].round(ring_, voters_)) {
      if (const auto pong = call(node, to, ping))
        late_[step_ + 1 + lag_(node, to) * kStepsInRound].emplace_back(node, to, *pong);
    }
    const Ping motion = vigils_[node].motion(ring_);
    if (motion.doubted().empty()) return;
    std::vector<Pong> pongs;
    for (const NodeId voter : voters_) {
      if (const auto pong = call(node, voter, motion)) pongs.push_back(*pong);
    }
    const Verdict verdict(motion, pongs, voters_.size());
    if (verdict.lost.empty() && verdict.reached.empty()) return;
    const std::set<NodeId> before = down();
    for (const Process each : verdict.lost) nodes_[each.node].up = false;
    if (std::ranges::contains(verdict.reached, node, &Process::node)) nodes_[node].up = true;
    if (down() == before) return;
    std::ranges::set_symmetric_difference(before, down(), std::back_inserter(changes_));
    ring_ = Ring(nodes_);
    ++commits_;
  }

  std::set<NodeId> down() const {
    const auto is_down = [](const auto& node) { return !node.second.up; };
    return {std::from_range, nodes_ | std::views::filter(is_down) | std::views::keys};
  }
  // The first four nodes are spared, so that the catalog would have a quorum.
  std::set<NodeId> those(const std::function<bool(NodeId)>& chosen) const {
    return std::views::iota(4U, size_) | std::views::filter(chosen) | std::ranges::to<std::set>();
  }
  double calls_at_rest() const { return 3.2 * size_ + 7 * 6; }  // In a round.
  NodeId any() { return random_() % size_; }

  // They go down in time, and nothing else happens.
  void expect_down(const std::set<NodeId>& victims) {
    run(kDownAfter - 1);
    EXPECT_THAT(down(), IsEmpty());
    run(kDownAfter);
    EXPECT_EQ(down(), victims);
    run(3 * kDownAfter);
    EXPECT_EQ(changes_.size(), victims.size());
  }
  void mend() {
    stopped_.clear();
    is_cut_ = [](NodeId, NodeId) { return false; };
    run(kDownAfter / 2);
    EXPECT_THAT(down(), IsEmpty());
  }
  void expect_calm() {
    run(4 * kDownAfter);
    EXPECT_THAT(changes_, IsEmpty());
  }

  const NodeId size_ = std::get<0>(GetParam());
  std::mt19937_64 random_{static_cast<uint64_t>(std::get<1>(GetParam()))};
  std::vector<NodeId> voters_ = {0, 1, 2, 3, 4, 5, 6};
  std::set<NodeId> stopped_;
  std::function<bool(NodeId from, NodeId to)> is_cut_ = [](NodeId, NodeId) { return false; };
  std::function<int(NodeId from, NodeId to)> lag_ = [](NodeId, NodeId) { return 0; };  // In rounds.
  std::vector<NodeId> changes_;
  size_t calls_ = 0;
  size_t commits_ = 0;
  Ring ring_;

 private:
  std::unordered_map<NodeId, NodeState> nodes_;
  std::deque<Vigil> vigils_;
  std::vector<int> phases_;
  std::map<int, std::vector<std::tuple<NodeId, NodeId, Pong>>> late_;  // By the step at which they arrive.
  int step_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Small, Vigils, testing::Combine(testing::Values(10, 40), testing::Range(0, 10)));
INSTANTIATE_TEST_SUITE_P(Large, Vigils, testing::Values(std::tuple(1000, 0)));

TEST_P(Vigils, RestCostsAboutThreePingsANodeAndNoCommit) {
  calls_ = 0;
  run(10);
  EXPECT_LE(calls_, 10 * calls_at_rest());
  EXPECT_EQ(commits_, 0);
}

TEST_P(Vigils, NeighboursAreInOtherRacks) {
  for (const auto& [one, next] : ring_.all() | std::views::pairwise)
    EXPECT_NE(one.node % kRacks, next.node % kRacks);
}

TEST_P(Vigils, AFailureCostsOneCommitAndAFewPings) {
  calls_ = 0;
  run(5 * kDownAfter - 1);
  const size_t at_rest = std::exchange(calls_, 0);
  stopped_ = {any()};
  expect_down(stopped_);
  EXPECT_EQ(commits_, 1);
  EXPECT_LE(calls_, at_rest + 300);
  mend();
  EXPECT_EQ(commits_, 2);
}

TEST_P(Vigils, ARackGoesDownInAFewCommits) {
  stopped_ = those([](NodeId node) { return node % kRacks == 4; });
  expect_down(stopped_);
  EXPECT_LE(commits_, 10);
}

TEST_P(Vigils, HalfOfTheClusterGoesDownInTime) {
  stopped_ = those([this](NodeId) { return random_() % 2; });
  expect_down(stopped_);
  EXPECT_LE(commits_, 20);
}

TEST_P(Vigils, SoDoAllButAQuorum) {
  stopped_ = those([](NodeId) { return true; });
  expect_down(stopped_);
}

TEST_P(Vigils, SoDoesALongRowOfNeighbours) {
  stopped_ = those([this](NodeId node) { return *ring_.place_of({node, node + 1U}) >= size_ / 2; });
  expect_down(stopped_);
}

TEST_P(Vigils, ADeadNodeGoesDownWhileSeatsChangeHands) {
  stopped_ = {9};
  for (const NodeId seat : {0, 1, 2, 3}) {
    run(kDownAfter / 2);
    voters_[seat % 2] = seat < 2 ? 7 + seat : seat % 2;
  }
  EXPECT_EQ(down(), stopped_);
}

TEST_P(Vigils, ANodeThatTakesNoCallsGoesDownAlone) {
  const NodeId victim = any();
  is_cut_ = [=](NodeId, NodeId to) { return to == victim; };
  expect_down({victim});
  mend();
}

TEST_P(Vigils, SoDoesOneThatCanMakeNone) {
  const NodeId victim = any();
  is_cut_ = [=](NodeId from, NodeId) { return from == victim; };
  expect_down({victim});
  mend();
}

TEST_P(Vigils, SoInTheEndDoesOneThatCanCallNoVoter) {
  is_cut_ = [](NodeId from, NodeId to) { return from == 9 && to < 6; };
  expect_calm();
  is_cut_ = [](NodeId from, NodeId to) { return from == 9 && to < 7; };
  run(3 * kDownAfter);
  EXPECT_THAT(down(), testing::ElementsAre(9));
  run(3 * kDownAfter);
  EXPECT_THAT(changes_, testing::ElementsAre(9));
  mend();
}

TEST_P(Vigils, OfTwoSidesTheOneWithFewerVotersGoesDownHoweverLarge) {
  const std::set<NodeId> side = those([this](NodeId node) { return node < 7 || random_() % 4; });
  is_cut_ = [&](NodeId from, NodeId to) { return side.contains(from) != side.contains(to); };
  expect_down(side);
  mend();
}

TEST_P(Vigils, ANodeThatOnlyMostVotersReachStaysUp) {
  const NodeId victim = any();
  is_cut_ = [=](NodeId from, NodeId to) {
    return (from == victim && to >= 4) || (to == victim && from >= 4);
  };
  expect_calm();
}

TEST_P(Vigils, ANodeThatTooFewVotersReachStaysDown) {
  is_cut_ = [](NodeId from, NodeId to) { return to == 9 && from >= 2; };
  expect_down({9});
}

TEST_P(Vigils, LateAndLostAnswersMarkNobodyDown) {
  is_cut_ = [this](NodeId, NodeId) { return random_() % 5 == 0; };
  lag_ = [this](NodeId from, NodeId to) { return from < 7 || to < 7 ? 4 : random_() % 3; };
  expect_calm();
}

TEST_P(Vigils, ShortPausesMarkNobodyDown) {
  for (int pause = 0; pause < 5; ++pause) {
    stopped_ = those([this](NodeId) { return random_() % 3 == 0; });
    run(kDownAfter - 1);
    stopped_.clear();
    run(2);
  }
  expect_calm();
}

TEST_P(Vigils, VotersThatWerePausedMarkNobodyDown) {
  stopped_.insert_range(voters_);
  calls_ = 0;
  run(3 * kDownAfter);
  stopped_.clear();
  expect_calm();
  EXPECT_LE(calls_, 2 * 7 * kDownAfter * calls_at_rest());
}

TEST_P(Vigils, ANetworkThatReturnsFirstToTheVotersMarksNobodyDown) {
  is_cut_ = [](NodeId, NodeId) { return true; };
  run(3 * kDownAfter);
  is_cut_ = [](NodeId from, NodeId to) { return from >= 7 || to >= 7; };
  run(kDownAfter / 2);
  mend();
  expect_calm();
}

}  // namespace
}  // namespace corrow::cluster
