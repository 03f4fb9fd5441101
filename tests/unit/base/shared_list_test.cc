#include "base/shared_list.h"

#include <gmock/gmock.h>

#include <ranges>

namespace corrow {
namespace {

static_assert(std::ranges::random_access_range<SharedList<int>>);

TEST(SharedList, EveryPrefixGrowsWithoutChangingTheListThatItCameFrom) {
  constexpr int kSize = 400;
  SharedList<int> list;
  for (int value = 0; value < kSize; ++value) list.push_back(value);
  for (int count = 0; count <= kSize; ++count) {
    SharedList<int> grown = list.first(count);
    std::vector<int> expected(std::from_range, std::views::iota(0, count));
    for (int value = -150; value < 0; ++value) {
      grown.push_back(value);
      expected.push_back(value);
    }
    ASSERT_TRUE(std::ranges::equal(grown, expected)) << count;
    ASSERT_TRUE(std::ranges::equal(list, std::views::iota(0, kSize))) << count;
  }
  EXPECT_EQ(std::ranges::upper_bound(list, 255) - list.begin(), 256);
  EXPECT_EQ((list | std::views::reverse).front(), kSize - 1);
}

}  // namespace
}  // namespace corrow
