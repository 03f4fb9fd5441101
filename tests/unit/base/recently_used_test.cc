#include "base/recently_used.h"

#include <gmock/gmock.h>

namespace corrow {
namespace {

TEST(RecentlyUsed, KeepsTheLatestUsedThatFitAndAlwaysTheLast) {
  RecentlyUsed<int, char> cache(10);
  auto held = [&] { return std::string(std::from_range, cache.around(0, 9)); };
  cache.insert(1, 'a', 4);
  cache.insert(2, 'b', 4);
  EXPECT_EQ(cache.find(1), 'a');
  cache.insert(3, 'c', 4);
  EXPECT_EQ(held(), "ac");
  cache.insert(1, 'd', 6);
  EXPECT_EQ(held(), "dc");
  cache.insert(4, 'e', 11);
  EXPECT_EQ(held(), "e");
  EXPECT_EQ(cache.find(1), std::nullopt);
}

TEST(RecentlyUsed, GivesTheNeighboursOfAKey) {
  RecentlyUsed<int, int> cache(10);
  for (const int key : {1, 3, 5, 7, 9, 11}) cache.insert(key, key);
  EXPECT_THAT(cache.around(6, 2), testing::UnorderedElementsAre(3, 5, 7, 9));
  EXPECT_THAT(cache.around(12, 1), testing::ElementsAre(11));
}

}  // namespace
}  // namespace corrow
