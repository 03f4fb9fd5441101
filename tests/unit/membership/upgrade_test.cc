#include "membership/upgrade.h"

#include <gtest/gtest.h>

#include "catalog/restore.h"
#include "membership/node_state.h"
#include "support/errors.h"
#include "support/memory_kv.h"

namespace corrow::cluster {
namespace {

class UpgradeTest : public testing::Test {
 protected:
  void finalised_at(uint32_t level) {
    Levels levels;
    levels.set_in_force(level);
    levels.set_highest(level);
    levels.set_release("other");
    catalog.transact([&](Transaction& in) { in.put(std::string(Kv::kLevelKey), levels); });
  }
  void enrol(NodeId node) {
    catalog.transact([&](Transaction& in) {
      Member member;
      enrol_release(in, member, !in.get<Member>(member_key(node)));
      in.put(member_key(node), member);
    });
  }

  void serve_at(NodeId node, uint32_t level) {
    Member member;
    member.set_level(level);
    member.set_incarnation(1);
    Heartbeat heartbeat;
    heartbeat.set_incarnation(1);
    catalog.transact([&](Transaction& in) {
      in.put(member_key(node), member);
      in.put(alive_key(node), heartbeat);
    });
  }
  void restore() { RestoreReview(catalog, {.id = 1, .restored = true}); }
  Level level_after_joining() {
    const Upgrade upgrade(catalog);
    return level_in_force(catalog.view());
  }

  const Release& own = this_release();
  MemoryKv kv;
  Catalog catalog{kv};
};

TEST_F(UpgradeTest, TheFirstNodeGivesTheClusterItsLevel) {
  const Upgrade upgrade(catalog);
  EXPECT_TRUE(may_use(catalog.view(), own.level));
  EXPECT_FALSE(may_use(catalog.view(), own.level + 1));
}

TEST_F(UpgradeTest, ARestoreWithoutABackupFinalisesNothing) {
  restore();
  EXPECT_EQ(level_after_joining(), own.oldest);
}

TEST_F(UpgradeTest, ABackupOfAnOlderReleaseOpensAtTheOldestLevel) {
  finalised_at(own.oldest - 1);
  serve_at(1, own.oldest - 1);
  restore();
  EXPECT_EQ(level_after_joining(), own.oldest);
  EXPECT_FALSE(state_of(catalog.view().get<Member>(member_key(1)).get(),
                        catalog.view().get<Heartbeat>(alive_key(1)).get())
                   .up);
}

TEST_F(UpgradeTest, AClusterOfAnOlderReleaseOpensOnceItHasStopped) {
  finalised_at(own.oldest - 1);
  serve_at(1, own.oldest - 1);
  catalog.transact([&](Transaction& in) { in.erase(alive_key(1)); });
  EXPECT_EQ(level_after_joining(), own.oldest);
}

TEST_F(UpgradeTest, ANodeThatIsTooOldOrTooNewChangesNothing) {
  serve_at(1, own.oldest);
  for (const uint32_t level : {own.oldest - 1, own.level + 1}) {
    finalised_at(level);
    const Kv::Revision before = kv.revision();
    EXPECT_THROW(Upgrade{catalog}, KeptOut);
    EXPECT_THROW(enrol(0), KeptOut);
    EXPECT_EQ(kv.revision(), before);
  }
}

TEST_F(UpgradeTest, ANewMemberSpoilsAFinalisationThatHasNotSeenIt) {
  Levels levels;
  levels.set_in_force(own.level);
  levels.set_highest(own.level + 1);
  const std::string key(Kv::kLevelKey);
  catalog.transact([&](Transaction& in) { in.put(key, levels); });
  const Kv::Guard read{key, catalog.view().find(key)->changed()};
  enrol(0);
  EXPECT_FALSE(kv.commit({read}, {{key, levels.SerializeAsString()}}));
}

TEST_F(UpgradeTest, FinalisingIsRepeatableButOnlyForTheReleaseThatRuns) {
  Upgrade upgrade(catalog);
  Api api;
  upgrade.add_operations(api, [] {});
  const auto finalise = [&](std::string_view release) {
    return fault_of([&] { api.actions["finalise"].run({}, {{"release", release}}); });
  };
  EXPECT_EQ(finalise(own.name), std::nullopt);
  EXPECT_EQ(finalise("99.0.0"), Fault::kConflict);

  Member gone_back;
  gone_back.set_level(own.level);
  gone_back.set_release("0.7.0");
  catalog.transact([&](Transaction& in) { in.put(member_key(1), gone_back); });
  EXPECT_EQ(finalise(own.name), Fault::kConflict);
}

TEST_F(UpgradeTest, OfReleasesThatShareALevelOnlyTheEarliestThatRunsIsFinalised) {
  finalised_at(own.oldest);
  enrol(0);
  Member earlier;
  earlier.set_level(own.level);
  earlier.set_release("0.7.0");
  catalog.transact([&](Transaction& in) { in.put(member_key(1), earlier); });
  Upgrade upgrade(catalog);
  Api api;
  upgrade.add_operations(api, [] {});
  const auto finalise = [&](std::string_view release) {
    return fault_of([&] { api.actions["finalise"].run({}, {{"release", release}}); });
  };

  EXPECT_EQ(finalise(own.name), Fault::kConflict);
  EXPECT_EQ(finalise("0.6.9"), Fault::kConflict);
  EXPECT_EQ(level_in_force(catalog.view()), own.oldest);
  EXPECT_EQ(finalise("0.7.0"), std::nullopt);
  EXPECT_EQ(level_in_force(catalog.view()), own.level);
  EXPECT_EQ(finalise(own.name), Fault::kConflict);
  enrol(1);
  EXPECT_EQ(finalise(own.name), std::nullopt);
}

TEST_F(UpgradeTest, NothingIsFinalisedDuringARecovery) {
  restore();
  Upgrade upgrade(catalog);
  Api api;
  upgrade.add_operations(api, [] {});
  EXPECT_EQ(fault_of([&] { api.actions["finalise"].run({}, {{"release", own.name}}); }), Fault::kRetry);
  EXPECT_EQ(level_in_force(catalog.view()), own.oldest);
}

TEST(NodeState, AMemberWithoutALevelIsNeverUp) {
  Member member;
  const Heartbeat heartbeat;
  EXPECT_FALSE(state_of(&member, &heartbeat).up);
  member.set_level(this_release().level);
  EXPECT_TRUE(state_of(&member, &heartbeat).up);
}

}  // namespace
}  // namespace corrow::cluster
