#include "search/pipeline/kernels.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>

#include "search/pipeline/grid.h"

namespace corrow {
namespace {

// Each test runs on every instruction set that this processor has.
class Kernels : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  std::mt19937_64 random{1};
};
INSTANTIATE_TEST_SUITE_P(Targets, Kernels, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()));

TEST_P(Kernels, LocateIsLowerBoundForKeysInAnyOrder) {
  for (int trial = 0; trial < 600; ++trial) {
    uint64_t range = 1 + random() % 5000;
    std::vector<int64_t> values(random() % (trial % 2 ? 3000 : 30));
    std::vector<int64_t> keys(random() % 400);
    for (int64_t& value : values) value = random() % range;
    for (int64_t& key : keys) key = (random() % (range + 2) - 1) / (trial % 5 == 0 && random() % 20 ? 9 : 1);
    std::ranges::sort(values);
    if (trial % 3 > 0) std::ranges::sort(keys);
    std::vector<uint32_t> found(keys.size());
    kernels::locate(values, keys, found.data());
    for (size_t i = 0; i < keys.size(); ++i)
      ASSERT_EQ(found[i], std::ranges::lower_bound(values, keys[i]) - values.begin());
  }
}

TEST_P(Kernels, ScanAndGridFindExactlyTheCloseEvents) {
  constexpr uint32_t kCount = 700;
  for (double radius : {0.0, 5.0, 13.0}) {
    std::array<std::vector<double>, 3> axes;
    for (auto& axis : axes)
      for (size_t i = 0; i < kCount + 8; ++i)
        axis.push_back(random() % 40 ? random() % 12 - 6.0
                                     : std::array<double, 4>{NAN, INFINITY, -1e300, 1e17}[random() % 4]);
    kernels::Positions points = {axes[0].data(), axes[1].data(), axes[2].data()};
    std::vector<uint32_t> first(kCount), end(kCount);
    std::vector<std::pair<uint32_t, uint32_t>> expected, scanned, looked_up;
    Grid grid(points, kCount, radius, radius * radius);
    for (uint32_t a = 0; a < kCount; ++a) {
      first[a] = random() % kCount;
      end[a] = random() % (kCount + 1);
      for (uint32_t e = first[a]; e < end[a]; ++e) {
        auto square = [&](const std::vector<double>& axis) {
          return (axis[e] - axis[a]) * (axis[e] - axis[a]);
        };
        if (square(axes[0]) + square(axes[1]) + square(axes[2]) <= radius * radius)
          expected.emplace_back(a, e);
      }
      std::vector<uint32_t> found;
      grid.find({axes[0][a], axes[1][a], axes[2][a]}, first[a], end[a], found);
      for (uint32_t e : found) looked_up.emplace_back(a, e);
    }
    for (kernels::Walk walk{first, end, 0, first[0]}; walk.anchor < kCount;) {
      std::array<uint32_t, 50 + kernels::kSlack> anchors{}, events{};
      size_t count =
          kernels::find_close(walk, points, points, radius * radius, 50, 300, anchors.data(), events.data());
      for (size_t i = 0; i < count; ++i) scanned.emplace_back(anchors[i], events[i]);
    }
    EXPECT_GT(expected.size(), 50);
    EXPECT_EQ(scanned, expected);
    EXPECT_EQ(looked_up, expected);
  }
}

}  // namespace
}  // namespace corrow
