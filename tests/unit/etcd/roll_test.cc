#include "etcd/roll.h"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>

#include "support/errors.h"
#include "test_members.h"

namespace corrow::etcd {
namespace {

class RollTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(members.settles_on(0, {0, 1, 2, 3, 4}));
    make_roll();
  }

  void make_roll() {
    ASSERT_TRUE(eventually([&] { return !fault_of([&] { roll.emplace(client); }); }));
  }

  // To the members of those nodes, which are children of this process.
  void send(int signal, const std::vector<NodeId>& nodes) {
    for (const auto& process : std::filesystem::directory_iterator("/proc")) {
      std::ostringstream command;
      command << std::ifstream(process.path() / "cmdline").rdbuf();
      for (const NodeId node : nodes) {
        if (command.view().contains(std::format("--data-dir={}/", members.folder_of(node).string())))
          kill(std::stoi(process.path().filename()), signal);
      }
    }
  }

  TestMembers members{5, 6};
  Client client{members.options, members.directory};
  std::optional<Roll> roll;
};

TEST_F(RollTest, HasACommitThoughOnlyOneOfItsWitnessesAnswers) {
  Kv& kv = members[2].kv();
  EXPECT_TRUE(eventually([&] {
    std::optional<Kv::Revision> witnessed;
    send(SIGSTOP, {0, 1});
    fault_of([&] {
      kv.commit({}, {{"a", "1"}});
      witnessed = kv.list().revision;
    });
    send(SIGSTOP, {2, 3});
    send(SIGCONT, {0, 1});
    const std::optional<Kv::Revision> called = roll->call();
    send(SIGCONT, {2, 3});
    if (!called || !witnessed) return make_roll(), false;
    EXPECT_GE(called, witnessed);
    return true;
  }));
}

TEST_F(RollTest, FailsIfAllWitnessesMayBeAbsent) {
  for (const NodeId node : {2, 3, 4}) members.stop(node);
  EXPECT_EQ(roll->call(), std::nullopt);
}

TEST_F(RollTest, BelievesNoMemberThatHasStartedAgain) {
  for (NodeId node = 0; node < 6; ++node) members.stop(node);
  for (NodeId node = 0; node < 6; ++node) members.start(node);
  ASSERT_TRUE(eventually([&] { return members[0].status()["quorum"] == true; }));
  EXPECT_EQ(roll->call(), std::nullopt);
}

TEST_F(RollTest, FailsOnceAStrangerMayBeAWitness) {
  members[4].set_leaving(true);
  ASSERT_TRUE(members.settles_on(0, {0, 1, 2, 3, 5}));
  EXPECT_EQ(roll->call(), std::nullopt);
}

}  // namespace
}  // namespace corrow::etcd
