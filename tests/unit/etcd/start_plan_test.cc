#include "etcd/start_plan.h"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "etcd/names.h"

namespace corrow::etcd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::vector<NodeId> kSeven = {0, 1, 2, 3, 4, 5, 6};
constexpr uint64_t kWiped = 0;
constexpr uint64_t kAbsent = ~0ULL;

Voters voters(size_t count) {
  Voters all;
  for (NodeId node = 0; node < count; ++node) {
    Seat& seat = *all.add_seats();
    seat.set_node(node);
    seat.set_member(100 + node);
  }
  return all;
}

// Node K votes, and its log ends at ends[K].
Reports logs(const std::vector<uint64_t>& ends) {
  Reports reports;
  for (NodeId node = 0; node < ends.size(); ++node) {
    if (ends[node] == kAbsent) continue;
    Report& report = reports[node];
    if (ends[node] == kWiped) continue;
    Log& log = *report.mutable_log();
    log.set_member(100 + node);
    log.set_last_term(2);
    log.set_term(2);
    log.set_last_index(ends[node]);
    *log.add_voters() = voters(ends.size());
  }
  return reports;
}

TEST(StartPlan, FoundsOnlyWhenEveryFounderIsBlankAndNoNodeRemembersACatalog) {
  Reports reports = logs(std::vector(7, kWiped));
  EXPECT_EQ(plan_start(kSeven, reports)->kind, Order::FOUND);
  reports[9].set_founded(true);
  EXPECT_THAT(plan_start(kSeven, reports).error(), HasSubstr("restore a backup"));
  EXPECT_THAT(plan_start(kSeven, logs({0, 0, 0, 0, 0, 0, kAbsent})).error(), HasSubstr("every founder"));
  EXPECT_THAT(plan_start(kSeven, logs({0, 0, 0, 0, 0, 0, 9})).error(), HasSubstr("restore a backup"));
}

TEST(StartPlan, FoundsAgainIfTheFirstTryNeverHeldAnElection) {
  Reports reports = logs({7, 0, 0, 0, 0, 0, 0});
  reports[0].mutable_log()->set_last_term(1);
  EXPECT_EQ(plan_start(kSeven, reports)->kind, Order::FOUND);
}

TEST(StartPlan, StartsABareQuorumOfTheFurthestAndAllThatTie) {
  EXPECT_THAT(plan_start(kSeven, logs({5, 9, 1, 8, 2, 7, 3}))->nodes, ElementsAre(0, 1, 3, 5));
  EXPECT_THAT(plan_start(kSeven, logs({9, 9, 1, 9, 9, 9, 0}))->nodes, ElementsAre(0, 1, 3, 4, 5));
}

TEST(StartPlan, ADeclarationThatTookEffectGivesUpEveryOtherLogBeyondItsFork) {
  const StartPlan declared = plan_start(kSeven, logs({5, 5, 5, kAbsent, kAbsent}), {3, 4}).value();
  const auto plan_if_node_0_was_told = [&](const std::vector<uint64_t>& ends) {
    Reports reports = logs(ends);
    *reports[0].mutable_forks() = to_message(declared.forks);
    reports[0].set_declaration(77);
    return plan_start(kSeven, reports).value();
  };

  // The other two that were told are on old disks.
  const StartPlan taken = plan_if_node_0_was_told({6, 5, 4, 6, 90});
  EXPECT_THAT(taken.nodes, ElementsAre(0, 1, 2));
  EXPECT_EQ(taken.forks, declared.forks);
  EXPECT_EQ(taken.declaration, 77U);
  EXPECT_THAT(plan_if_node_0_was_told({6, 5, 90, 90, 5}).nodes, ElementsAre(0, 1, 4));

  const StartPlan never_taken = plan_if_node_0_was_told({5, 4, 4, 90, 90});
  EXPECT_THAT(never_taken.nodes, ElementsAre(0, 3, 4));
  EXPECT_THAT(never_taken.forks, testing::IsEmpty());
}

TEST(StartPlan, AForkGivesUpOnlyThoseDeclarationsOfTheReleaseBeforeThatItFollowed) {
  Reports reports = logs({5, 5, 5, kAbsent, kAbsent});
  for (Report& report : reports | std::views::values) report.set_declaration(11);
  const StartPlan declared = plan_start(kSeven, reports, {3, 4}).value();
  const auto plan_if_others_have = [&](uint64_t declaration, const std::vector<uint64_t>& ends) {
    reports = logs(ends);
    for (auto& [node, report] : reports) report.set_declaration(node == 0 ? 77 : declaration);
    *reports[0].mutable_forks() = to_message(declared.forks);
    return plan_start(kSeven, reports).value();
  };

  EXPECT_THAT(plan_if_others_have(11, {6, 5, 5, 90, 90}).nodes, ElementsAre(0, 1, 2));
  const StartPlan later = plan_if_others_have(99, {6, 90, 90, 90, 5});
  EXPECT_THAT(later.nodes, ElementsAre(1, 2, 3));
  EXPECT_EQ(later.declaration, 99U);
}

TEST(StartPlan, ASecondDeclarationDoesNotBringBackWhatTheFirstGaveUp) {
  Reports reports = logs({20, 20, 20, kAbsent, kAbsent});
  *reports[0].mutable_forks() = to_message({Fork{.number = 1, .end = {2, 5}}});
  const StartPlan second = plan_start(kSeven, reports, {3, 4}).value();

  reports = logs({30, 30, kWiped, 9, 9});
  for (const NodeId node : {0, 1}) {
    *reports[node].mutable_forks() = to_message(second.forks);
    reports[node].set_declaration(77);
  }
  EXPECT_FALSE(plan_start(kSeven, reports));
}

// The members of the last plan have elected nobody.
std::set<NodeId> after_a_try(Reports& reports) {
  const StartPlan tried = plan_start(kSeven, reports).value();
  for (const NodeId node : tried.nodes) reports[node].set_starts(reports[node].starts() + 1);
  return plan_start(kSeven, reports).value().nodes;
}

TEST(StartPlan, DoesNotRestOnABareQuorumTwice) {
  Reports rack_was_first = logs({8, 8, 8, 9, 9, 9, 9});
  EXPECT_THAT(after_a_try(rack_was_first), ElementsAre(0, 1, 2, 3, 4, 5, 6));

  *rack_was_first[0].mutable_log()->mutable_voters(0) = voters(5);
  EXPECT_THAT(after_a_try(rack_was_first), ElementsAre(1, 2, 3, 4, 5, 6));

  Reports all_differ = logs({9, 8, 7, 6, 5, 4, 3});
  EXPECT_THAT(after_a_try(all_differ), ElementsAre(0, 4, 5, 6));
  EXPECT_THAT(after_a_try(all_differ), ElementsAre(0, 1, 2, 3, 4));

  Reports five = logs({9, 8, 7, 6, 5});
  for (const NodeId node : {1, 3}) five[node].set_disk(Report::SLOW);
  EXPECT_THAT(after_a_try(five), ElementsAre(0, 2, 4));
}

TEST(StartPlan, ALaterTermOutranksALongerLog) {
  Reports reports = logs({1, 9, 8, 7, 6, 5, 4});
  reports[0].mutable_log()->set_last_term(3);
  EXPECT_THAT(plan_start(kSeven, reports)->nodes, ElementsAre(0, 1, 2, 3));
}

TEST(StartPlan, IncludesTheMemberThatKnowsTheLatestTerm) {
  Reports reports = logs({9, 8, 7, 6, 5, 4, 3});
  reports[6].mutable_log()->set_term(5);
  EXPECT_THAT(plan_start(kSeven, reports)->nodes, ElementsAre(0, 1, 2, 6));
}

TEST(StartPlan, WaitsForAbsentVotersUnlessTheyAreDeclaredLost) {
  EXPECT_TRUE(plan_start(kSeven, logs({9, 9, 9, 9, 9, 9, kAbsent})));
  const Reports two_absent = logs({9, 9, 9, 9, 9, kAbsent, kAbsent});
  EXPECT_THAT(plan_start(kSeven, two_absent).error(), HasSubstr("{5, 6}"));
  EXPECT_TRUE(plan_start(kSeven, two_absent, {5, 6}));
  EXPECT_FALSE(plan_start(kSeven, logs({9, 9, 9, kAbsent, kAbsent, kAbsent, kAbsent}), {3, 4, 5, 6}));
  // Of five voters, one that is absent and two on old disks could be all that ever held a commit.
  EXPECT_FALSE(plan_start(kSeven, logs({9, 9, 9, 9, kAbsent})));
}

TEST(StartPlan, IgnoresTheLogOfAnEarlierMemberOrGeneration) {
  Reports reports = logs({9, 9, 9, 9, 9, 9, 50});
  for (NodeId node = 0; node < 6; ++node) reports[node].set_generation(1);
  reports[5].mutable_log()->set_member(55);
  EXPECT_THAT(plan_start(kSeven, reports)->nodes, ElementsAre(0, 1, 2, 3, 4));
}

TEST(StartPlan, KnowsAVoterThatTheFurthestNodeCannotName) {
  const auto forget = [](Report& report, int seat) {
    report.mutable_log()->mutable_voters(0)->mutable_seats(seat)->set_node(kUnknownNode);
  };
  Reports reports = logs({9, 9, 9, 9, 9, 9, 9});
  forget(reports[0], 5);
  forget(reports[0], 6);
  EXPECT_THAT(plan_start(kSeven, reports).value().nodes, ElementsAre(0, 1, 2, 3, 4, 5, 6));

  reports.erase(5);
  reports.erase(6);
  EXPECT_THAT(plan_start(kSeven, reports).error(), HasSubstr("nodes {5, 6} do not answer"));
  for (auto& [node, report] : reports) {
    forget(report, 5);
    forget(report, 6);
  }
  EXPECT_THAT(plan_start(kSeven, reports).error(), HasSubstr("missing from nodes.toml"));
}

TEST(StartPlan, SatisfiesBothSidesOfAnUnfinishedChange) {
  Reports reports = logs({10, 9, 8, 7, kAbsent, 6});
  EXPECT_TRUE(plan_start(kSeven, reports));
  *reports[0].mutable_log()->add_voters() = voters(5);
  EXPECT_FALSE(plan_start(kSeven, reports));
}

TEST(StartPlan, RestoresOnlyWhenEveryFounderHasTheSameBackup) {
  Reports reports = logs({9, 9, 9, 0, 0, 0, 0});
  for (NodeId node : kSeven) reports[node].set_backup(node == 6 ? 2 : 1);
  EXPECT_THAT(plan_start(kSeven, reports).error(), HasSubstr("{6}"));
  reports[6].set_backup(1);
  EXPECT_EQ(plan_start(kSeven, reports)->kind, Order::RESTORE);
  EXPECT_EQ(plan_start(kSeven, reports)->generation, 1);
}

TEST(StartPlan, ARestoreOutranksAllThatANodeRemembersAndGoesByMostClocks) {
  Reports reports = logs(std::vector(7, kWiped));
  for (NodeId node : kSeven) {
    reports[node].set_backup(1);
    reports[node].set_generation_by_clock(node == 0 ? 9000 : node == 3 ? 5 : 100);
  }
  EXPECT_EQ(plan_start(kSeven, reports)->generation, 100);
  reports[8].set_highest_generation(700);
  EXPECT_EQ(plan_start(kSeven, reports)->generation, 701);
}

TEST(StartPlan, NamesTheFewWhoseRestoreOutranksThatOfTheMany) {
  Reports reports = logs({9, 9, 9, 9, 9, 9, 9});
  for (NodeId node : kSeven) reports[node].set_generation(node < 5 ? 100 : 700);
  EXPECT_THAT(plan_start(kSeven, reports).error(), HasSubstr("if it is nodes {5, 6}"));
  reports[5] = reports[6] = Report();
  EXPECT_THAT(plan_start(kSeven, reports).value().nodes, ElementsAre(0, 1, 2, 3, 4));
}

// Every founder was given a backup, and the first `obeyed` have restored it, beside the others' old logs.
Reports restored_by(NodeId obeyed, uint64_t last_term) {
  Reports reports = logs(std::vector<uint64_t>(7, 9));
  for (NodeId node : kSeven) reports[node].set_backup(1);
  for (NodeId node = 0; node < obeyed; ++node) {
    reports[node].set_backup_taken(true);
    reports[node].set_generation(1);
    reports[node].mutable_log()->set_last_term(last_term);
  }
  return reports;
}

TEST(StartPlan, RestoresAgainUntilTheRestoredCatalogHasHadALeader) {
  for (NodeId obeyed = 1; obeyed <= 7; ++obeyed) {
    Reports reports = restored_by(obeyed, 1);
    const StartPlan plan = plan_start(kSeven, reports).value();
    EXPECT_EQ(plan.kind, Order::RESTORE);
    EXPECT_EQ(plan.generation, 2);
    reports.erase(6);  // It may have obeyed a later try, so this one must not go on without it.
    EXPECT_THAT(plan_start(kSeven, reports).error(), HasSubstr("{6}"));
  }
}

TEST(StartPlan, GivesARestoredQuorumTimeToElect) {
  Reports reports = restored_by(4, 1);
  for (NodeId node = 0; node < 4; ++node) {
    EXPECT_FALSE(plan_start(kSeven, reports).value().under_way);
    reports[node].set_running(true);
  }
  EXPECT_TRUE(plan_start(kSeven, reports).value().under_way);
}

TEST(StartPlan, LeftoverBackupsNeverReplaceACatalogThatHasHadALeader) {
  for (NodeId obeyed = 4; obeyed <= 7; ++obeyed) {
    Reports reports = restored_by(obeyed, 1);
    reports[3].mutable_log()->set_last_term(2);
    EXPECT_EQ(plan_start(kSeven, reports).value().kind, Order::RESUME);
    reports[3].clear_backup();
    EXPECT_EQ(plan_start(kSeven, reports).value().kind, Order::RESUME);
  }
  Reports reports = restored_by(6, 2);
  reports[6].set_generation(1);  // It lost power between erasing its log and taking the file.
  reports[6].clear_log();
  EXPECT_EQ(plan_start(kSeven, reports).value().kind, Order::RESUME);
}

TEST(StartPlan, TheSameBackupCanBeGivenAgain) {
  Reports reports = restored_by(7, 2);
  for (NodeId node = 0; node < 6; ++node) reports[node].set_backup_taken(false);
  EXPECT_THAT(plan_start(kSeven, reports).error(), HasSubstr("{6}"));
  reports[6].set_backup_taken(false);
  EXPECT_EQ(plan_start(kSeven, reports).value().kind, Order::RESTORE);
}

// A commit is on a bare quorum; then two disks are wiped or put back, and some nodes stay away.
TEST(StartPlan, NoQuorumWithoutACommitCanEverRun) {
  constexpr uint64_t kCommit = 10;
  std::mt19937 random(1);
  int plans = 0;
  for (int trial = 0; trial < 50'000; ++trial) {
    const size_t count = 4 + random() % 6;
    std::vector<uint64_t> disks(count);
    for (size_t i = 0; i < count; ++i)
      disks[i] = i < quorum(count) ? kCommit + random() % 3 : 1 + random() % 9;
    std::ranges::shuffle(disks, random);
    for (int failure = 0; failure < 2; ++failure) {
      uint64_t& disk = disks[random() % count];
      disk = std::min<uint64_t>(disk, random() % kCommit);
    }
    std::vector<uint64_t> heard = disks;
    for (int away = random() % 3; away > 0; --away) heard[random() % count] = kAbsent;

    Reports reports = logs(heard);
    const auto plan = plan_start(kSeven, reports);
    ASSERT_TRUE(plan || count < 9) << std::format("disks {}, heard {}", disks, heard);
    if (!plan) continue;
    ++plans;
    std::set<NodeId> nodes = plan->nodes;
    for (int tries = 0; tries < 4; ++tries, nodes = after_a_try(reports)) {
      ASSERT_GE(nodes.size(), quorum(count));
      auto may_run_without_it = [&](NodeId node) {
        return disks[node] < kCommit && (nodes.contains(node) || heard[node] == kAbsent);
      };
      ASSERT_LT(std::ranges::count_if(std::views::iota(0UZ, count), may_run_without_it), quorum(count))
          << std::format("disks {}, heard {}, try {}", disks, heard, tries);
    }
  }
  EXPECT_GT(plans, 10'000);
}

}  // namespace
}  // namespace corrow::etcd
