#include "repair/seating.h"

#include <gtest/gtest.h>

#include "volumes/roster.h"

namespace corrow::cluster {
namespace {

// The backup was made while node 0 lacked an object, which it has since been given.
class StaleMarks : public testing::Test {
 protected:
  static constexpr uint64_t kId = 2;

  StaleMarks() {
    findings.present = {0, 1, 2};
    for (const NodeId node : findings.present) {
      roster.nodes[node].up = true;
      holdings.push_back({node, 0, objects});
    }
    findings.volumes[kId].data_fragments = 1;
    volume = make_volume(findings, kId, objects, 2);
    *slot().mutable_missing() = set_of({1});
  }
  Slot& slot() { return *volume.mutable_slots(slot_of(volume, 0).value()); }

  const NumberSet objects = set_of({0, 1});
  Findings findings;
  std::vector<Findings::Holding>& holdings = findings.volumes[kId].holdings;
  Roster roster;
  Volume volume;
};

TEST_F(StaleMarks, DoNotHideTheLastCopy) {
  holdings.resize(1);
  EXPECT_TRUE(drop_stale_marks(volume, findings, kId));
  for (const NodeId wiped : {1, 2})
    *volume.mutable_slots(slot_of(volume, wiped).value())->mutable_missing() = objects;
  EXPECT_EQ(roster.tolerance(volume), 0);
  EXPECT_FALSE(drop_stale_marks(volume, findings, kId));
}

// The file may be there, and damaged.
TEST_F(StaleMarks, AreLeftToRepairBesideAnotherCopy) {
  holdings.resize(2);
  EXPECT_FALSE(drop_stale_marks(volume, findings, kId));
  EXPECT_TRUE(contains(slot().missing(), 1));
}

TEST_F(StaleMarks, StayIfTheyAreTrue) {
  holdings = {{0, 0, set_of({0})}};
  EXPECT_FALSE(drop_stale_marks(volume, findings, kId));
  EXPECT_TRUE(contains(slot().missing(), 1));
}

}  // namespace
}  // namespace corrow::cluster
