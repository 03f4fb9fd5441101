#include "search/exact/kernels.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>

#include "search/exact/grid.h"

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

// The rows that `keep` leaves of every third word of a block's, and those that `passes` says it should.
template <class Keep, class Passes>
void expect_kept(size_t count, Keep keep, Passes passes) {
  std::vector<uint64_t> bits(count / 64 + 1);
  std::vector<uint32_t> expected;
  for (uint32_t row = 0; row < count; ++row) {
    if (row / 64 % 3 == 1 || row % 7 == 0) continue;
    bits[row / 64] |= uint64_t{1} << row % 64;
    if (passes(row)) expected.push_back(100 + row);
  }
  keep(kernels::Rows{bits.data(), count});
  std::vector<uint32_t> found(count + kernels::kSlack);
  found.resize(kernels::list_rows({bits.data(), count}, 100, found.data()));
  EXPECT_EQ(found, expected);
  EXPECT_TRUE(count < 100 || !expected.empty());
}

TEST_P(Kernels, RangesAndMasksKeepWhatAPlainLoopKeepsInEveryType) {
  std::mt19937 random(1);
  const std::array<expr::Range, 3> ranges = {{{-INFINITY, -2}, {0.7, 1}, {2.5, 1e30}}};
  for (uint8_t number = 1; number < std::to_underlying(Type::kAddress); ++number) {
    visit_type(Type{number}, [&]<class T>(T) {
      if constexpr (std::is_arithmetic_v<T> && !std::is_same_v<T, bool>) {
        for (size_t count : {1, 63, 64, 333}) {
          std::vector<T> values(count + 64);
          for (T& value : values) {
            value = static_cast<T>(static_cast<int>(random() % 8) - 3);
            if constexpr (std::is_floating_point_v<T>)
              value = std::array<T, 4>{value, value, 0.7F, NAN}[random() % 4];
          }
          expect_kept(
              count,
              [&](auto rows) {
                kernels::keep_in_ranges(
                    Type{number}, values.data(),
                    std::span(ranges).first(sizeof(T) == 8 && std::is_integral_v<T> ? 2 : 3), rows);
              },
              [&](size_t row) {
                return std::ranges::any_of(
                    std::span(ranges).first(sizeof(T) == 8 && std::is_integral_v<T> ? 2 : 3),
                    [value = static_cast<double>(values[row])](expr::Range range) {
                      return range.low <= value && value <= range.high;
                    });
              });
          if constexpr (std::is_integral_v<T>)
            for (bool some : {false, true})
              expect_kept(
                  count, [&](auto rows) { kernels::keep_by_bits(sizeof(T), values.data(), 6, some, rows); },
                  [&](size_t row) { return ((values[row] & 6) != 0) == some; });
        }
      }
    });
  }
}

TEST_P(Kernels, KeepInsideKeepsTheSurfaceAndDropsNan) {
  std::mt19937 random(1);
  std::array<std::vector<float>, 3> axes;
  for (auto& axis : axes)
    for (int i = 0; i < 1064; ++i)
      axis.push_back(random() % 30 == 0 ? NAN : static_cast<float>(random() % 4));
  const auto& [x, y, z] = axes;
  for (size_t count : {5, 64, 999})
    expect_kept(
        count, [&](auto rows) { kernels::keep_inside({x.data(), y.data(), z.data()}, 9, rows); },
        [&](size_t row) { return x[row] * x[row] + y[row] * y[row] + z[row] * z[row] <= 9; });
}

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

TEST_P(Kernels, OrderByRowSorts) {
  std::mt19937 random(1);
  for (uint32_t span : {1, 63, 64, 65, 5000}) {
    std::vector<uint32_t> rows;
    for (uint32_t row = 77; row < 77 + span; ++row)
      if (row == 77 || row == 76 + span || random() % 3 == 0) rows.push_back(row);
    const std::vector<uint32_t> sorted = rows;
    std::ranges::shuffle(rows, random);
    std::vector<uint32_t> places = rows;
    kernels::order_by_row(places, rows, 77, 77 + span);
    EXPECT_EQ(places, sorted);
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
