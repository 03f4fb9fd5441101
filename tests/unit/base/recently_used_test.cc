#include "base/recently_used.h"

#include <gmock/gmock.h>

namespace corrow {
namespace {

TEST(RecentlyUsed, KeepsTheLatestUsedThatFitAndAlwaysTheLast) {
  RecentlyUsed<int, char> cache(10);
  auto held = [&] { return cache.values() | std::ranges::to<std::string>(); };
  cache.insert(1, 'a', 4);
  cache.insert(2, 'b', 4);
  EXPECT_EQ(cache.find(1), 'a');
  cache.insert(3, 'c', 4);
  EXPECT_EQ(held(), "ca");
  cache.insert(1, 'd', 6);
  EXPECT_EQ(held(), "dc");
  cache.insert(4, 'e', 11);
  EXPECT_EQ(held(), "e");
  EXPECT_EQ(cache.find(1), std::nullopt);
}

}  // namespace
}  // namespace corrow
