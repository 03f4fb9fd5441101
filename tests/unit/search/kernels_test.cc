#include "search/pipeline/kernels.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>

#include "search/pipeline/cells.h"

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

    Spans expected;
    for (uint32_t i = 0; i < keys.size(); ++i)
      if (const uint32_t end = std::ranges::lower_bound(values, keys[i] + 7) - values.begin(); found[i] < end)
        expected.anchors.push_back(i), expected.first.push_back(found[i]), expected.end.push_back(end);
    const Spans spans = Spans::between({values, keys}, {values, keys, 7});
    ASSERT_EQ(std::tie(spans.anchors, spans.first, spans.end),
              std::tie(expected.anchors, expected.first, expected.end));
  }
}

// Points or lines on a lattice, so that many lie just on a limit. Some are wild.
class Scattered {
 public:
  Scattered(std::mt19937_64& random, size_t count, int side) {
    constexpr std::array<double, 7> kWild{NAN, INFINITY, -1e300, 1e17, 1e-170, 1e160, -99999};
    for (size_t index = 0; auto& column : reals_) {
      const int range = index++ < 3 ? side : 5;
      for (size_t at = 0; at < count + 16; ++at)
        column.push_back(random() % 200 ? random() % range - range / 2.0 : kWild[random() % kWild.size()]);
    }
    for (auto [narrow, wide] : std::views::zip(narrow_, reals_))
      for (const double value : wide)
        narrow.push_back(static_cast<float>(std::clamp(value, -3e38, 3e38) * 0.1));
    for (size_t at = 0; at < count + 16; ++at) keys_.push_back(random() % 2), rows_.push_back(at / 2);
  }

  kernels::Points points(bool are_lines) const {
    return {{reals_[0].data(), reals_[1].data(), reals_[2].data()},
            are_lines ? kernels::Positions{reals_[3].data(), reals_[4].data(), reals_[5].data()}
                      : kernels::Positions{},
            keys_.data(),
            {rows_.data(), rows_.data() + 3}};
  }
  // A tenth of the size.
  kernels::Points narrow_points() const {
    return {.keys = keys_.data(),
            .rows = points(false).rows,
            .narrow = {narrow_[0].data(), narrow_[1].data(), narrow_[2].data()}};
  }

 private:
  std::array<std::vector<double>, 6> reals_;
  std::array<std::vector<float>, 3> narrow_;
  std::vector<int64_t> keys_, rows_;
};

bool matches(const kernels::Walk& walk, size_t anchor, size_t event) {
  const auto &own = walk.anchors, &other = walk.events;
  auto gap = [&](size_t axis) { return own.coordinate(axis, anchor) - other.coordinate(axis, event); };
  auto length = [](double x, double y, double z) { return std::sqrt(x * x + y * y + z * z); };
  double distance = length(gap(0), gap(1), gap(2));
  if (other.along[0]) {
    const double ux = other.along[0][event], uy = other.along[1][event], uz = other.along[2][event];
    distance = length(gap(1) * uz - gap(2) * uy, gap(2) * ux - gap(0) * uz, gap(0) * uy - gap(1) * ux) /
               length(ux, uy, uz);
  }
  return distance <= walk.radius && own.keys[anchor] == other.keys[event] &&
         other.rows[0][event] != own.rows[0][anchor] && other.rows[0][event] != own.rows[1][anchor];
}

TEST_P(Kernels, AWalkFindsAndCountsExactlyTheMatches) {
  constexpr uint32_t kCount = 700;
  enum Form : uint8_t { kPoints, kLines, kNarrow };
  for (const auto [radius, form] : std::views::cartesian_product(std::array{0.0, 0.3, 0.5, 5.0, 13.0},
                                                                 std::array{kPoints, kLines, kNarrow})) {
    const Scattered all(random, kCount, 8);
    Indices first(kCount), end(kCount);
    for (uint32_t anchor = 0; anchor < kCount; ++anchor)
      first[anchor] = random() % kCount, end[anchor] = random() % (kCount + 1);
    Indices moving = first;
    kernels::Walk walk{
        all.points(false), all.points(form == kLines), radius, largest_square_within(radius), moving, end};
    if (form == kNarrow) walk.anchors = walk.events = all.narrow_points();
    std::vector<std::pair<uint32_t, uint32_t>> expected, found;
    std::vector<int64_t> expected_counts(kCount), counts(kCount);
    for (uint32_t anchor = 0; anchor < kCount; ++anchor)
      for (uint32_t event = first[anchor]; event < end[anchor]; ++event)
        if (matches(walk, anchor, event)) expected.emplace_back(anchor, event), ++expected_counts[anchor];
    while (!walk.done()) {
      std::array<uint32_t, 50 + kernels::kSlack> anchors{}, events{};
      const size_t count = kernels::find_matches(walk, SIZE_MAX, 50, anchors.data(), events.data());
      for (size_t i = 0; i < count; ++i) found.emplace_back(anchors[i], events[i]);
    }
    EXPECT_GT(expected.size(), 20);
    EXPECT_EQ(found, expected);
    std::ranges::copy(first, moving.begin());
    for (walk.anchor = 0; !walk.done();) kernels::count_matches(walk, SIZE_MAX, counts.data());
    EXPECT_EQ(counts, expected_counts);
  }
}

// Far events are skipped in float32, which rounds about half of these beyond the limit. The last are NaN.
TEST_P(Kernels, AWalkFindsALoneEventJustOnTheLimit) {
  constexpr uint32_t kEvents = 100, kLone = 70;
  for (int trial = 0; trial < 350; ++trial) {
    std::uniform_real_distribution<float> place(0, std::pow(10.0F, static_cast<float>(trial % 50 - 30)));
    std::array<std::vector<float>, 3> axes;
    uint32_t first = 1, end = kEvents;
    kernels::Walk walk{.first = {&first, 1}, .end = {&end, 1}};
    for (auto [axis, column] : std::views::zip(axes, walk.events.narrow)) {
      axis.assign(kEvents + 16, 1e30);
      axis[0] = place(random), axis[kLone] = place(random), column = axis.data();
      const double gap = static_cast<double>(axis[0]) - axis[kLone];
      walk.squared += gap * gap;
    }
    if (walk.nan_is_close = trial >= 300; walk.nan_is_close) axes[0][kLone] = NAN;
    walk.anchors = walk.events;
    int64_t count = 0;
    kernels::count_matches(walk, SIZE_MAX, &count);
    ASSERT_EQ(count, 1) << trial;
  }
}

TEST_P(Kernels, CellsKeepEveryMatchAndFewOtherEvents) {
  constexpr uint32_t kAnchors = 6000, kEvents = 700;
  for (const bool lines : {false, true}) {
    const Scattered anchors(random, kAnchors, 60), events(random, kEvents, 60);
    Indices first(kAnchors), end(kAnchors);
    for (uint32_t anchor = 0; anchor < kAnchors; ++anchor)
      first[anchor] = random() % 200, end[anchor] = kEvents - random() % 200;
    const kernels::Walk walk{anchors.points(false), events.points(lines), 3, 9, first, end};
    const Cells cells = cells_for(walk, kEvents, SIZE_MAX, [] {}).value();
    EXPECT_LT(Spans({}, cells.first, cells.end).total(), Spans({}, first, end).total() / 3);
    size_t count = 0;
    for (uint32_t anchor = 0; anchor < kAnchors; ++anchor) {
      auto matching = [&](auto&& some) {
        return Indices(std::from_range, some | std::views::filter([&](uint32_t event) {
                                          return matches(walk, anchor, event);
                                        }));
      };
      const Indices expected = matching(std::views::iota(first[anchor], end[anchor]));
      ASSERT_EQ(
          matching(
              std::span(cells.events).subspan(cells.first[anchor], cells.end[anchor] - cells.first[anchor])),
          expected);
      count += expected.size();
    }
    EXPECT_GT(count, 300);
  }
}

}  // namespace
}  // namespace corrow
