#include "search/pipeline/cells.h"

#include <algorithm>
#include <cmath>

namespace corrow {
namespace {

using Point = std::array<double, 3>;

// See journal/decisions/one-join.md.
constexpr double kLeastSpan = 192;  // On average.
constexpr double kLeastTriesPerEvent = 512;
constexpr int kLeastSide = 3;  // Of the lattice, in cubes.
constexpr double kMostSide = 24;
constexpr size_t kMostListed = 1 << 20;
constexpr size_t kPlaceSample = 256, kTrialAnchors = 32;

// Rounding moves a distance by far less than this share of the coordinates. A line through a point that is
// farther out than kStray is on every list.
constexpr double kMargin = 1e-9, kStray = 1e9;

Point point_at(const kernels::Positions& all, size_t index) {
  return {all[0][index], all[1][index], all[2][index]};
}

Point point_at(const kernels::Points& all, size_t index) {
  return {all.coordinate(0, index), all.coordinate(1, index), all.coordinate(2, index)};
}

double size_of(const Point& point) { return std::abs(point[0]) + std::abs(point[1]) + std::abs(point[2]); }

struct Bounds {
  Point low{INFINITY, INFINITY, INFINITY};
  Point high{-INFINITY, -INFINITY, -INFINITY};
};

// Holds most of the anchors, by a sample. The others may be failed fits.
Bounds usual_places(const kernels::Walk& walk) {
  Bounds box;
  for (size_t axis = 0; axis < 3; ++axis) {
    std::vector<double> values;
    for (size_t at = 0; at < walk.first.size(); at += walk.first.size() / kPlaceSample + 1)
      if (const double value = walk.anchors.coordinate(axis, at); std::isfinite(value))
        values.push_back(value);
    if (values.empty()) values = {0};
    std::ranges::sort(values);
    const double low = values[values.size() / 8], high = values[values.size() - 1 - values.size() / 8];
    box.low[axis] = low - (high - low) / 4, box.high[axis] = high + (high - low) / 4;
  }
  return box;
}

// Of the first anchors' spans, until each has enough matches.
double share_tried(kernels::Walk walk, size_t enough) {
  const std::span<const uint32_t> starts = walk.first.first(std::min(walk.first.size(), kTrialAnchors));
  Indices reached(std::from_range, starts);
  std::array<int64_t, kTrialAnchors> counts{};
  for (walk.first = reached; !walk.done();) kernels::count_matches(walk, enough, counts.data());
  double tried = 0, all = 0;
  for (const auto [first, last, end] : std::views::zip(starts, reached, walk.end))
    tried += last - first, all += end - first;
  return tried / all;
}

Indices strays_of(const kernels::Points& events, size_t count) {
  return indices_where(events.along[0] ? count : 0, [&](uint32_t at) {
    const double length = size_of(point_at(events.along, at));
    return size_of(point_at(events.at, at)) > kStray || (length > 0 && length < 1e-50) || length > 1e50;
  });
}

// What one cube knows of its anchors.
struct Cube : Bounds {
  uint32_t first = UINT32_MAX;  // Of their spans, and later of its list.
  uint32_t end = 0;
};

// Appends the events that may match a point of the cube, by a walk from its centre.
void list_near(const Cube& cube, kernels::Walk walk, const Indices& strays, Indices& scratch, Indices& out) {
  Point centre, half;
  for (size_t axis = 0; axis < 3; ++axis) {
    centre[axis] = cube.low[axis] / 2 + cube.high[axis] / 2;
    half[axis] = cube.high[axis] - centre[axis];
  }
  walk.radius += std::hypot(half[0], half[1], half[2]);
  walk.radius += kMargin * (walk.radius + size_of(centre) + (walk.events.along[0] ? kStray : 1));
  if (!(walk.radius < 1e50)) return out.append_range(std::views::iota(cube.first, cube.end));
  uint32_t first = cube.first;
  walk.squared = walk.radius * walk.radius;
  walk.anchors = {{&centre[0], &centre[1], &centre[2]}};
  walk.events.keys = nullptr, walk.events.rows = {};
  walk.first = {&first, 1}, walk.end = {&cube.end, 1};
  uint32_t* const found = &scratch[scratch.size() / 2];
  const size_t count = kernels::find_matches(walk, SIZE_MAX, SIZE_MAX, scratch.data(), found);
  std::ranges::set_union(std::span(found, count), strays, std::back_inserter(out));
}

// With so many cubes to a side, and a layer of them all around for the anchors outside the box.
std::optional<Cells> cells_in(const kernels::Walk& walk, size_t events, const Bounds& box, int side,
                              absl::FunctionRef<void()> pause_point) {
  Point per_mm;
  for (size_t axis = 0; axis < 3; ++axis)
    per_mm[axis] = 1 / std::max({(box.high[axis] - box.low[axis]) / side, walk.radius / 2, 1e-100});
  const uint32_t nowhere = (side + 2) * (side + 2) * (side + 2);
  std::vector<Cube> cubes(nowhere + 1);
  Indices cube_of(walk.first.size());
  for (size_t anchor = 0; anchor < cube_of.size(); ++anchor) {
    const Point point = point_at(walk.anchors, anchor);
    uint32_t number = 0;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double scaled = (point[axis] - box.low[axis]) * per_mm[axis] + 1;
      number = number * (side + 2) + static_cast<uint32_t>(std::min(side + 1.0, std::max(0.0, scaled)));
    }
    const bool has_place = std::ranges::all_of(point, [](double value) { return std::isfinite(value); });
    Cube& cube = cubes[cube_of[anchor] = has_place ? number : nowhere];
    for (size_t axis = 0; axis < 3; ++axis) {
      cube.low[axis] = std::min(cube.low[axis], point[axis]);
      cube.high[axis] = std::max(cube.high[axis], point[axis]);
    }
    cube.first = std::min(cube.first, walk.first[anchor]), cube.end = std::max(cube.end, walk.end[anchor]);
  }
  cubes[nowhere] = {};

  const Indices strays = strays_of(walk.events, events);
  Indices scratch(2 * (events + kernels::kSlack));
  Cells cells{{}, Indices(cube_of.size()), Indices(cube_of.size())};
  for (Cube& cube : cubes) {
    const size_t before = cells.events.size();
    if (cube.first < cube.end) pause_point(), list_near(cube, walk, strays, scratch, cells.events);
    cube.first = before, cube.end = cells.events.size();
    if (cube.end > kMostListed) return std::nullopt;
  }
  for (size_t anchor = 0; anchor < cube_of.size(); ++anchor) {
    const Cube& cube = cubes[cube_of[anchor]];
    uint32_t first = cube.first, end = cube.first;
    for (uint32_t length = cube.end - cube.first; length > 0; length /= 2) {
      const uint32_t half = length - length / 2;
      first += half & -uint32_t{cells.events[first + half - 1] < walk.first[anchor]};
      end += half & -uint32_t{cells.events[end + half - 1] < walk.end[anchor]};
    }
    cells.first[anchor] = first, cells.end[anchor] = end;
  }
  return cells;
}

}  // namespace

std::optional<Cells> cells_for(const kernels::Walk& walk, size_t events, size_t enough,
                               absl::FunctionRef<void()> pause_point) {
  uint64_t sum = 0;
  for (const auto [first, end] : std::views::zip(walk.first, walk.end)) sum += end - first;
  auto tries = static_cast<double>(sum);
  auto pays = [&] {
    return tries >= kLeastSpan * static_cast<double>(walk.first.size()) &&
           tries >= kLeastTriesPerEvent * static_cast<double>(events);
  };
  if (walk.nan_is_close || !pays()) return std::nullopt;
  if (enough < events) tries *= share_tried(walk, enough);
  if (!pays()) return std::nullopt;
  const double per_event = tries / static_cast<double>(events);
  const Bounds box = usual_places(walk);
  const double extent = std::ranges::max(std::views::zip_transform(std::minus(), box.high, box.low));
  // Each cube tries all events, and each anchor then tries those of about three cubes.
  const double best = std::min({std::pow(3 * per_event, 1.0 / 6), kMostSide, extent / walk.radius});
  for (auto side = static_cast<int>(best); side >= kLeastSide; side /= 2)
    if (std::optional<Cells> cells = cells_in(walk, events, box, side, pause_point)) return cells;
  return std::nullopt;
}

}  // namespace corrow
