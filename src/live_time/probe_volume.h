#pragma once

#include "expr/analysis.h"
#include "search/pipeline/plan.h"

namespace corrow {

// Number `index` of the random sequence that `seed` names. Any node can compute any of them.
uint64_t seeded_random(uint64_t seed, uint64_t index);

// As a cut on one event, where probes lie: in the option `volume`, and where the plain cuts on position pass
// both members. Throws kInput if it takes that option to tell.
expr::Expression volume_of(const SearchRequest& request);

// Whether a veto depends on where a pair lies.
bool needs_volume(const SearchSpec& search);

class ProbeVolume {
 public:
  using Point = std::array<double, 3>;

  // Throws kInput unless `cut` encloses some space.
  explicit ProbeVolume(const expr::Expression& cut);

  // For each seed a point, uniform in the volume, that depends on that seed alone.
  std::vector<Point> draw(std::span<const uint64_t> seeds) const;

 private:
  Point in_box(uint64_t seed) const;
  // For each point, whether it lies in the volume.
  std::vector<uint8_t> inside(std::span<const Point> points) const;

  expr::Program cut_;
  std::array<expr::Range, 3> box_;
};

}  // namespace corrow
