#include "index/skim_bands.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <ranges>

namespace corrow {
namespace {

// Each limit leaves so many times the rows that the next does. More bands would spare reading, and cost a
// seek each for every window: see journal/decisions/bands-by-rank.md.
constexpr double kStep = 1.6;
constexpr size_t kMostLimits = 4;
constexpr size_t kLeastBandRows = 512;
// Of rows that fill a sphere evenly, the median radius is 0.82 of that which one in ten exceeds. Of rows on
// its wall it is 1.
constexpr double kCrowdedAtWall = 0.91;

// The ladder's sizes, with a limit on each at which these falling shares of the calm rows exceed some limit.
SizeLadder ladder_by_ranks(const RowSample& sample, SizeLadder ladder, std::span<const double> shares) {
  const size_t count = sample.calm.size();
  std::vector<std::vector<double>> values, falling;
  for (const SizeLadder::Size& size : ladder.sizes) {
    falling.push_back(values.emplace_back(sample.values(size.column, sample.calm)));
    hwy::VQSort(falling.back().data(), count, hwy::SortDescending());
  }
  auto share_above = [&](size_t rank) {
    std::vector<uint8_t> is_above(count);
    for (const auto [own, sorted] : std::views::zip(values, falling))
      for (size_t at = 0; at < count; ++at) is_above[at] |= own[at] > sorted[rank];
    return static_cast<double>(std::ranges::count(is_above, 1)) / static_cast<double>(count);
  };
  for (SizeLadder::Size& size : ladder.sizes) size.limits.clear();
  for (const double share : shares) {
    const size_t rank = *std::ranges::partition_point(std::views::iota(1UZ, count), [&](size_t each) {
      return share_above(each) <= share;
    }) - 1;
    for (auto [size, sorted] : std::views::zip(ladder.sizes, falling)) size.limits.push_back(sorted[rank]);
  }
  return ladder;
}

// Radioactivity crowds at a detector's wall, and searches keep away from there.
std::optional<double> median_if_at_wall(std::vector<double> radii) {
  if (radii.empty()) return std::nullopt;
  hwy::VQSort(radii.data(), radii.size(), hwy::SortAscending());
  const double median = radii[radii.size() / 2];
  return median > kCrowdedAtWall * radii[radii.size() * 9 / 10] ? std::optional(median) : std::nullopt;
}

}  // namespace

Bands choose_bands(const RowSample& sample, const SizeLadder& main, double share) {
  auto is_worth_band = [&](size_t sampled) {
    return sampled * sample.segment.rows >= kLeastBandRows * sample.all.size();
  };
  const auto calm = static_cast<double>(sample.calm.size());
  std::vector shares{share};
  while (shares.size() < kMostLimits &&
         is_worth_band(static_cast<size_t>(calm * shares.back() * (1 - 1 / kStep))))
    shares.push_back(shares.back() / kStep);
  const SizeLadder ladder = ladder_by_ranks(sample, main, shares);
  std::vector<std::vector<double>> radii(shares.size() + 1);
  if (sample.positions.exist())
    for (const auto [row, rank] : std::views::zip(sample.tame, ladder.ranks(sample, sample.tame)))
      if (const double radius = sample.positions.radius(row); radius < INFINITY)
        radii[rank.level].push_back(radius);

  Bands bands{.below = ladder.below(1), .top_share = shares.back()};
  if (main.huge) bands.boxes.push_back(main.huge_rows());
  for (size_t level = 1; level <= shares.size(); ++level) {
    Box box = level < shares.size() ? ladder.below(level + 1) : Box();
    // Of several sizes, any may be small.
    if (const auto& [column, limits] = ladder.sizes[0]; ladder.sizes.size() == 1)
      box.push_back({.low = limits[level - 1], .column = column, .has_nan = 0});
    if (const auto radius = median_if_at_wall(radii[level]); radius && is_worth_band(radii[level].size() / 2))
      bands.boxes.emplace_back(box).push_back({.low = *radius, .column = ValueLimits::kRadius});
    if (!box.empty()) bands.boxes.push_back(std::move(box));
  }
  bands.boxes.emplace_back();
  return bands;
}

}  // namespace corrow
