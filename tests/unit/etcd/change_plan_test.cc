#include "etcd/change_plan.h"

#include <gtest/gtest.h>

#include <format>

namespace corrow::etcd {
namespace {

using State = SeatHealth::State;

// One letter a node: following, leaving, vacant, starting ('b'), struggling or silent ('q'), in capitals if
// that has lasted. The node after a '+' is a learner.
std::string next(std::string_view picture, const std::vector<NodeId>& spares = {}, size_t wanted = 7) {
  const std::map<char, State> states = {{'f', State::kFollowing},  {'l', State::kFollowing},
                                        {'v', State::kVacant},     {'b', State::kStarting},
                                        {'s', State::kStruggling}, {'q', State::kSilent}};
  std::vector<SeatHealth> seats;
  bool learner = false;
  for (char letter : picture) {
    if (letter == '+') {
      learner = true;
      continue;
    }
    SeatHealth health{.state = states.at(std::tolower(letter)),
                      .ailing_for = std::isupper(letter) ? 1min : 0s,
                      .leaving = letter == 'l'};
    health.seat.set_node(seats.size());
    health.seat.set_learner(learner);
    seats.push_back(health);
  }
  const auto change = next_change(seats, spares, wanted, 30s);
  constexpr std::array kVerbs = {"admit", "promote", "remove"};
  return change ? std::format("{} {}", kVerbs.at(std::to_underlying(change->kind)), change->node) : "wait";
}

TEST(ChangePlan, ARestartedVoterIsRemovedAdmittedAndPromoted) {
  EXPECT_EQ(next("fffffff", {9}), "wait");
  EXPECT_EQ(next("ffffffv"), "remove 6");
  EXPECT_EQ(next("ffffff", {6}), "admit 6");
  EXPECT_EQ(next("ffffff+s"), "wait");
  EXPECT_EQ(next("ffffff+b"), "promote 6");
  EXPECT_EQ(next("ffffff+f"), "promote 6");
  EXPECT_EQ(next("ffffffb"), "wait");
}

TEST(ChangePlan, SeveralRestartedVotersRejoinOneAtATime) {
  EXPECT_EQ(next("ffffvv", {6}), "admit 6");
  EXPECT_EQ(next("ffffvv+s"), "wait");
}

TEST(ChangePlan, NineStayAtLeastEightHoweverLongThatTakes) {
  EXPECT_EQ(next("fffffVVVV", {}, 9), "remove 5");
  EXPECT_EQ(next("fffffVVV", {9}, 9), "admit 9");
  EXPECT_EQ(next("fffffVVV+b", {}, 9), "promote 8");
  EXPECT_EQ(next("fffffVVQ+b", {}, 9), "remove 7");
  EXPECT_EQ(next("fffffV+b"), "remove 5");
}

TEST(ChangePlan, ALearnerThatStallsIsEvicted) {
  EXPECT_EQ(next("ffffff+B"), "remove 6");
  EXPECT_EQ(next("ffffff+S"), "remove 6");
  EXPECT_EQ(next("ffffff+Q"), "remove 6");
  EXPECT_EQ(next("ffffff+v"), "remove 6");
}

TEST(ChangePlan, DeadVotersAreDroppedWhileFiveRemain) {
  EXPECT_EQ(next("fffffqq"), "wait");
  EXPECT_EQ(next("fffffQQ"), "remove 5");
  EXPECT_EQ(next("fffffQ"), "remove 5");
  EXPECT_EQ(next("fffQQ"), "wait");
}

TEST(ChangePlan, ASilentVoterIsDroppedRatherThanHoldUpALearner) {
  EXPECT_EQ(next("fffffq", {9}), "remove 5");
  EXPECT_EQ(next("ffffq", {9}), "admit 9");
}

TEST(ChangePlan, OneOfFiveVotersIsReplacedBeforeItIsRemoved) {
  EXPECT_EQ(next("ffffQ", {9}, 5), "admit 9");
  EXPECT_EQ(next("ffffv", {9}, 5), "admit 9");
  EXPECT_EQ(next("ffffQf", {}, 5), "remove 4");
}

TEST(ChangePlan, WithoutASpareFiveVotersGoToFourButNoLower) {
  EXPECT_EQ(next("fffvv", {}, 5), "remove 3");
  EXPECT_EQ(next("ffffS", {}, 5), "remove 4");
  EXPECT_EQ(next("fffv", {}, 5), "wait");
}

TEST(ChangePlan, ALeavingVoterGoesOnlyIfFiveThatFollowRemain) {
  EXPECT_EQ(next("lffffff"), "remove 0");
  EXPECT_EQ(next("lfffqqq"), "wait");
  EXPECT_EQ(next("lffff", {}, 5), "wait");
  EXPECT_EQ(next("lffff", {9}, 5), "admit 9");
  EXPECT_EQ(next("lffff+f", {}, 5), "promote 5");
  EXPECT_EQ(next("lfffff", {}, 5), "remove 0");
}

TEST(ChangePlan, NothingChangesUnlessAQuorumIsSeenToFollow) { EXPECT_EQ(next("fffQQQv", {9}), "wait"); }

}  // namespace
}  // namespace corrow::etcd
