#include "search/pipeline/grid.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>
#include <span>

namespace corrow {
namespace {

constexpr double kRounding = 1e-9;    // Far more than it can move a distance, as a share of its terms.
constexpr double kLastCell = 0x1p40;  // Either way from the origin.
constexpr double kFarthestLine =
    1e12;  // With a longer lever, or a length of direction beyond these, rounding
constexpr double kLongestDirection = 1e100;  // has no such bound.
// A tube comes near a few cubes in each layer of the box. These bound the layers, for one and for all.
constexpr double kMostLayers = 32;
constexpr double kMostLayersInAll = 1 << 19;

// Roundings can't carry a close event further than this.
double reach_of(double radius) { return std::max(radius, 1e-6) * (1 + kRounding); }

Grid::Point point_at(const kernels::Positions& all, size_t index) {
  return {all[0][index], all[1][index], all[2][index]};
}

double size_of(const Grid::Point& point) {
  return std::abs(point[0]) + std::abs(point[1]) + std::abs(point[2]);
}

}  // namespace

Grid::Grid(const kernels::Positions& events, size_t count, double radius, double squared)
    : reach_(reach_of(radius)), cells_per_mm_(0.5 / reach_), squared_(squared), points_(count) {
  for (size_t event = 0; event < count; ++event) points_[event] = point_at(events, event);
  fill(4 * count, [this](uint32_t event, auto enter) { trace_sphere(event, enter); });
}

Grid::Grid(const kernels::Positions& through, const kernels::Positions& along, size_t count, double radius,
           const Box& box)
    : reach_(reach_of(radius)), points_(count), directions_(count, {NAN, NAN, NAN}), box_(box) {
  for (uint32_t event = 0; event < count; ++event) {
    const Point &point = points_[event] = point_at(through, event), direction = point_at(along, event);
    const double size = size_of(direction);
    if (size == 0 || std::isnan(size + size_of(point))) continue;  // Its distance is NaN.
    if (size < 1 / kLongestDirection || size > kLongestDirection || size_of(point) + reach_ > kFarthestLine) {
      strays_.push_back(event);
      continue;
    }
    const double length = std::hypot(direction[0], direction[1], direction[2]);
    directions_[event] = {direction[0] / length, direction[1] / length, direction[2] / length};
  }
  const double layers = std::clamp(kMostLayersInAll / static_cast<double>(count + 1), 1.0, kMostLayers);
  double side = 2 * reach_;
  for (size_t axis = 0; axis < 3; ++axis) {
    double &low = box_.low[axis], &high = box_.high[axis];
    low = std::clamp(low, -kFarthestLine, kFarthestLine), high = std::clamp(high, low, kFarthestLine);
    side = std::max({side, (high - low) / layers, (std::abs(low) + std::abs(high)) * 1e-6});
  }
  cells_per_mm_ = 1 / side;
  fill(static_cast<size_t>(std::min(4 * layers * static_cast<double>(count), 4 * layers * layers * layers)),
       [this](uint32_t event, auto enter) { trace_tube(event, enter); });
}

// cell() never decreases, so a close point lies in one of two or three cells on each axis.
void Grid::trace_sphere(uint32_t event, auto enter) const {
  const auto [x, y, z] = points_[event];
  if (!std::isfinite(x) || !std::isfinite(y) || !std::isfinite(z)) return;
  const std::array low{cell(x - reach_), cell(y - reach_), cell(z - reach_)},
      high{cell(x + reach_), cell(y + reach_), cell(z + reach_)};
  std::array<int64_t, 3> cube{};
  for (cube[0] = low[0]; cube[0] <= high[0]; ++cube[0])
    for (cube[1] = low[1]; cube[1] <= high[1]; ++cube[1])
      for (cube[2] = low[2]; cube[2] <= high[2]; ++cube[2]) enter(bucket(cube));
}

// Goes through the box's layers along the axis that the line follows most. The spot of the line that is
// nearest to a close point lies within reach of that point on each axis.
void Grid::trace_tube(uint32_t event, auto enter) const {
  const Point &through = points_[event], &along = directions_[event];
  if (std::isnan(along[0])) return;
  const size_t main = std::ranges::max({0, 1, 2}, {}, [&](size_t axis) { return std::abs(along[axis]); });
  const std::array others{(main + 1) % 3, (main + 2) % 3};
  const double side = 1 / cells_per_mm_, reach = reach_ + kRounding * size_of(through) + side / 256;
  std::array<int64_t, 3> cube{}, low{}, high{};
  for (cube[main] = cell(box_.low[main]); cube[main] <= cell(box_.high[main]); ++cube[main]) {
    const double middle = (static_cast<double>(cube[main]) - kLastCell + 0.5) * side;
    for (const size_t axis : others) {
      const double slope = along[axis] / along[main], at = through[axis] + slope * (middle - through[main]);
      const double spread = reach + std::abs(slope) * (side / 2 + reach);
      low[axis] = cell(std::max(at - spread, box_.low[axis]));
      high[axis] = cell(std::min(at + spread, box_.high[axis]));
    }
    const auto [first, second] = others;
    for (cube[first] = low[first]; cube[first] <= high[first]; ++cube[first])
      for (cube[second] = low[second]; cube[second] <= high[second]; ++cube[second]) enter(bucket(cube));
  }
}

void Grid::fill(size_t buckets, auto trace) {
  bucket_shift_ = std::countl_zero(buckets / 2 + 1);
  starts_.resize((size_t{1} << (64 - bucket_shift_)) + 1);
  for (uint32_t event = 0; event < points_.size(); ++event) trace(event, [&](size_t at) { ++starts_[at]; });
  double squares = 0;
  for (const double count : starts_) squares += count * count;
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  share_ = squares / (starts_.back() + 1.0) / static_cast<double>(points_.size() + 1);
  entries_.resize(starts_.back());
  for (uint32_t event = points_.size(); event-- > 0;)
    trace(event, [&](size_t at) { entries_[--starts_[at]] = event; });
}

size_t Grid::bytes() const {
  return sizeof(Point) * (points_.size() + directions_.size()) +
         sizeof(uint32_t) * (strays_.size() + starts_.size() + entries_.size());
}

int64_t Grid::cell(double coordinate) const {
  const double scaled = coordinate * cells_per_mm_;
  return scaled > -kLastCell ? static_cast<int64_t>(std::min(scaled, kLastCell) + kLastCell) : 0;
}

size_t Grid::bucket(const std::array<int64_t, 3>& cube) const {
  return (cube[0] * 0x9e3779b97f4a7c15U + cube[1] * 0xc2b2ae3d27d4eb4fU + cube[2] * 0xd6e8feb86659fd93U) >>
         bucket_shift_;
}

bool Grid::is_close(const Point& point, uint32_t event) const {
  const Point& own = points_[event];
  const double dx = own[0] - point[0], dy = own[1] - point[1], dz = own[2] - point[2];
  if (directions_.empty()) return dx * dx + dy * dy + dz * dz <= squared_;
  const auto [ux, uy, uz] = directions_[event];
  const double cx = dy * uz - dz * uy, cy = dz * ux - dx * uz, cz = dx * uy - dy * ux;
  const double reach = reach_ + kRounding * size_of({dx, dy, dz});
  return !(cx * cx + cy * cy + cz * cz > reach * reach) && !std::isnan(ux);
}

void Grid::find(const Point& point, uint32_t first, uint32_t end, std::vector<uint32_t>& out) const {
  if (first >= end || std::isnan(size_of(point))) return;
  const auto start = std::ssize(out);
  auto is_in_box = [&](size_t axis) {
    return box_.low[axis] <= point[axis] && point[axis] <= box_.high[axis];
  };
  if (directions_.empty() || (is_in_box(0) && is_in_box(1) && is_in_box(2))) {
    const size_t at = bucket({cell(point[0]), cell(point[1]), cell(point[2])});
    const std::span entries(entries_.begin() + starts_[at], entries_.begin() + starts_[at + 1]);
    // Two of an event's cubes may share a bucket.
    for (auto entry = std::ranges::lower_bound(entries, first); entry != entries.end() && *entry < end;
         ++entry)
      if (is_close(point, *entry) && (entry == entries.begin() || entry[-1] != *entry)) out.push_back(*entry);
  } else {
    for (uint32_t event = first; event < end; ++event)
      if (is_close(point, event)) out.push_back(event);
  }
  if (strays_.empty()) return;
  const auto middle = std::ssize(out);
  out.insert(out.end(), std::ranges::lower_bound(strays_, first), std::ranges::lower_bound(strays_, end));
  std::inplace_merge(out.begin() + start, out.begin() + middle, out.end());
}

}  // namespace corrow
