#include "live_time/extents.h"

#include <algorithm>
#include <cmath>

namespace corrow {
namespace {

constexpr uint64_t kPoints = 1024;

}  // namespace

Extents::Extents(const ProbeVolume& volume) : box_(volume.box()) {
  least_.fill(INFINITY);
  most_.fill(-INFINITY);
  // The corners, and the box's nearest point to the origin.
  for (unsigned corner = 0; corner <= 8; ++corner) {
    ProbeVolume::Point point;
    for (size_t axis = 0; const auto [low, high] : box_) {
      point[axis] = corner == 8 ? std::clamp(0.0, low, high) : (corner >> axis) % 2 ? high : low;
      ++axis;
    }
    for (auto [least, most, reach] : std::views::zip(least_, most_, reaches_of(point))) {
      least = std::min(least, reach);
      most = std::max(most, reach);
    }
  }
  std::vector<uint64_t> seeds;
  for (uint64_t i = 0; i < kPoints; ++i) seeds.push_back(seeded_random(1, i));
  for (const ProbeVolume::Point& point : volume.draw(seeds)) {
    const Reaches reaches = reaches_of(point);
    cells_.push_back(volume.cell_of(point));
    auto& steps = points_.emplace_back();
    for (size_t way = 0; way < kWays; ++way) steps[way] = step_of(way, reaches[way]);
  }
}

Extents::Reaches Extents::reaches_of(const ProbeVolume::Point& point) const {
  auto along = [&](size_t axis) {
    return static_cast<float>((point[axis] - box_[axis].low) / (box_[axis].high - box_[axis].low));
  };
  const float x = along(0), y = along(1), z = along(2);
  const double across = point[0] * point[0] + point[1] * point[1];
  const auto rho_squared = static_cast<float>(across),
             r_squared = static_cast<float>(across + point[2] * point[2]);
  // clang-format off
  return {x, y, z, x + y, x - y, x + z, x - z, y + z, y - z, x + y + z, x + y - z, x - y + z, x - y - z,
          -x, -y, -z, -x - y, y - x, -x - z, z - x, -y - z, z - y, -x - y - z, z - x - y, y - x - z, y + z - x,
          rho_squared, r_squared};
  // clang-format on
}

size_t Extents::step_of(size_t way, float reach) const {
  const float along = (reach - least_[way]) / (most_[way] - least_[way]) * kSteps;
  return along > 0 ? static_cast<size_t>(std::min<float>(along, kSteps - 1)) : 0;
}

void Extents::add(const ProbeVolume::Point& event, Reach& reach) const {
  if (!reach.first) reach = {event, least_};
  reach.is_one_point &= event == reach.first;
  const Reaches own = reaches_of(event);
  for (size_t way = 0; way < kWays; ++way) reach.farthest[way] = std::max(reach.farthest[way], own[way]);
}

double Extents::share_in(const std::function<bool(size_t)>& chosen) const {
  return static_cast<double>(std::ranges::count_if(cells_, chosen)) / kPoints;
}

double Extents::share_beyond(const Reach& reach) const {
  if (!reach.first) return 1;
  std::array<uint8_t, kWays> farthest;
  for (size_t way = 0; way < kWays; ++way) farthest[way] = step_of(way, reach.farthest[way]);
  const auto beyond = std::ranges::count_if(
      points_, [&](const auto& steps) { return !std::ranges::equal(steps, farthest, std::less_equal()); });
  return static_cast<double>(beyond) / kPoints;
}

}  // namespace corrow
