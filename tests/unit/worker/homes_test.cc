#include "worker/homes.h"

#include <gtest/gtest.h>

namespace corrow {
namespace {

constexpr uint32_t kSegments = 10'000;

double share_of_node_0(unsigned its_cores, unsigned others_cores) {
  const cluster::Roster roster{{{0, {.cores = its_cores}}, {1, {.cores = others_cores}}}};
  double homes = 0;
  for (uint32_t object = 0; object < kSegments; ++object)
    homes += home_first({.object = object}, {0, 1}, roster).front() == 0;
  return homes / kSegments;
}

TEST(Homes, GoByCoresWhereAllHoldersTellTheirs) {
  EXPECT_NEAR(share_of_node_0(8, 8), 0.5, 0.02);
  EXPECT_NEAR(share_of_node_0(32, 8), 0.85, 0.05);
  EXPECT_NEAR(share_of_node_0(32, 0), 0.5, 0.02);
}

TEST(Homes, AHolderThatFailsChangesNoOthersPlace) {
  const cluster::Roster roster{{{0, {.cores = 8}}, {1, {.cores = 2}}, {2, {.cores = 3}}, {3, {.cores = 8}}}};
  for (uint32_t object = 0; object < kSegments; ++object) {
    Holders holders = home_first({.object = object}, {0, 1, 2, 3}, roster);
    holders.erase(std::ranges::find(holders, 2));
    ASSERT_EQ(home_first({.object = object}, {3, 0, 1}, roster), holders);
  }
}

}  // namespace
}  // namespace corrow
