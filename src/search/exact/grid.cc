#include "search/exact/grid.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>

namespace corrow {

// Roundings can't carry a close event further along any axis than `reach_`, and cell() never decreases. So it
// lies in one of the cells from that of `point - reach_` to that of `point + reach_`: two on each axis.
Grid::Grid(const kernels::Positions& events, size_t count, double radius, double squared)
    : reach_(std::max(radius, 1e-6) * (1 + 1e-9)),
      cells_per_mm_(0.5 / reach_),
      squared_(squared),
      bucket_shift_(std::countl_zero(count / 4 + 1)),
      starts_((size_t{1} << (64 - bucket_shift_)) + 1),
      entries_(count) {
  const auto [xs, ys, zs] = events;
  std::vector<uint32_t> buckets(count);
  for (size_t i = 0; i < count; ++i) ++starts_[buckets[i] = bucket(cell(xs[i]), cell(ys[i]), cell(zs[i]))];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  for (uint32_t i = count; i-- > 0;) entries_[--starts_[buckets[i]]] = {{xs[i], ys[i], zs[i]}, i};
}

// NaN, which is close to nothing, goes with the lowest.
int64_t Grid::cell(double coordinate) const {
  constexpr double kFarthest = 0x1p40;
  double scaled = coordinate * cells_per_mm_;
  return scaled > -kFarthest ? static_cast<int64_t>(std::min(scaled, kFarthest) + kFarthest) : 0;
}

size_t Grid::bucket(int64_t x, int64_t y, int64_t z) const {
  uint64_t mixed = x * 0x9e3779b97f4a7c15U + y * 0xc2b2ae3d27d4eb4fU + z * 0xd6e8feb86659fd93U;
  return mixed >> bucket_shift_;
}

void Grid::find(const std::array<double, 3>& point, uint32_t first, uint32_t end,
                std::vector<uint32_t>& out) const {
  std::array<int64_t, 3> low{};
  std::array<int64_t, 3> high{};
  for (size_t axis = 0; axis < point.size(); ++axis) {
    low[axis] = cell(point[axis] - reach_);
    high[axis] = cell(point[axis] + reach_);
  }
  size_t start = out.size();
  for (int64_t x = low[0]; x <= high[0]; ++x)
    for (int64_t y = low[1]; y <= high[1]; ++y)
      for (int64_t z = low[2]; z <= high[2]; ++z) find_in(bucket(x, y, z), point, first, end, out);
  // Two cells may share a bucket.
  std::sort(out.begin() + start, out.end());
  out.erase(std::unique(out.begin() + start, out.end()), out.end());
}

void Grid::find_in(size_t bucket, const std::array<double, 3>& point, uint32_t first, uint32_t end,
                   std::vector<uint32_t>& out) const {
  std::span entries(entries_.begin() + starts_[bucket], entries_.begin() + starts_[bucket + 1]);
  for (auto entry = std::ranges::lower_bound(entries, first, {}, &Entry::index);
       entry != entries.end() && entry->index < end; ++entry) {
    double dx = entry->point[0] - point[0];
    double dy = entry->point[1] - point[1];
    double dz = entry->point[2] - point[2];
    if (dx * dx + dy * dy + dz * dz <= squared_) out.push_back(entry->index);
  }
}

}  // namespace corrow
