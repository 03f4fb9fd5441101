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
    SharedList<int> grown;
    grown.append(list, 0, count);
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

TEST(SharedList, SharesWhatKeepsItsIndexAndCopiesTheRest) {
  SharedList<int> list;
  for (int value = 0; value < 1000; ++value) list.push_back(value);
  for (const size_t replaced : {0, 1, 2}) {
    SharedList<int> edited;
    edited.append(list, 0, 300);
    edited.push_back(-1);
    edited.append(list, 300 + replaced, list.size());
    std::vector<int> expected(std::from_range, list);
    expected.insert(expected.erase(expected.begin() + 300, expected.begin() + 300 + replaced), -1);
    EXPECT_TRUE(std::ranges::equal(edited, expected));
    EXPECT_EQ(edited.shared_from(10, list), 246U);
    EXPECT_EQ(edited.shared_from(300, list), 0U);
    EXPECT_EQ(edited.shared_from(400, list), replaced == 1 ? 496U : 0U);
  }
}

}  // namespace
}  // namespace corrow
