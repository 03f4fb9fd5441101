#pragma once

#include "expr/analysis.h"
#include "search/plan.h"

namespace corrow {

// Number `index` of the random sequence that `seed` names. Any node can compute any of them.
uint64_t seeded_random(uint64_t seed, uint64_t index);

// Where a search's probe pairs lie: the points that pass the parts of `prompt` and `delayed` that are about
// position alone, and the option `volume`.
class ProbeVolume {
 public:
  using Point = std::array<double, 3>;

  // Throws kInput unless those cuts enclose some space.
  explicit ProbeVolume(const SearchRequest& request);

  // For each seed a point, uniform in the volume, that depends on that seed alone.
  std::vector<Point> draw(std::span<const uint64_t> seeds) const;

 private:
  explicit ProbeVolume(const expr::Expression& cut);
  Point in_box(uint64_t seed) const;
  std::vector<uint8_t> inside(std::span<const Point> points) const;

  expr::Program cut_;
  std::array<expr::Range, 3> box_;
};

}  // namespace corrow
