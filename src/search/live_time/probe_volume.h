#pragma once

#include "expr/analysis.h"
#include "search/exact/plan.h"

namespace corrow {

// Number `index` of the random sequence that `seed` names. Any node can compute any of them.
uint64_t seeded_random(uint64_t seed, uint64_t index);

// Where a search's probe pairs lie, as a cut on one event: the points that the option `volume` allows, and at
// which both members could pass the search's cuts.
expr::Expression volume_cut(const SearchRequest& request);

class ProbeVolume {
 public:
  using Point = std::array<double, 3>;

  static constexpr size_t kCellsAcross = 8;
  static constexpr size_t kCells = kCellsAcross * kCellsAcross * kCellsAcross;

  // Throws kInput unless `cut` encloses some space.
  explicit ProbeVolume(const expr::Expression& cut);

  // For each seed a point, uniform in the volume, that depends on that seed alone.
  std::vector<Point> draw(std::span<const uint64_t> seeds) const;
  const std::array<expr::Range, 3>& box() const { return box_; }
  // Which part of a grid over the volume holds a point of it.
  size_t cell_of(const Point& point) const;

 private:
  Point in_box(uint64_t seed) const;
  std::vector<uint8_t> inside(std::span<const Point> points) const;

  expr::Program cut_;
  std::array<expr::Range, 3> box_;
};

}  // namespace corrow
