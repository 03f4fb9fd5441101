#pragma once

#include "expr/analysis.h"
#include "search/pipeline/plan.h"

namespace corrow {

// Number `index` of the random sequence that `seed` names. Any node can compute any of them.
uint64_t seeded_random(uint64_t seed, uint64_t index);

// As a cut on one event, where probes lie: in the option `volume`, and where the plain cuts on position pass
// both members. Throws kInput if it takes that option to tell.
expr::Expression volume_of(const SearchRequest& request);

// Whether a veto depends on where that member lies, and on where either does.
bool vetoes_read_place_of(const SearchSpec& search, expr::Subject member);
bool needs_volume(const SearchSpec& search);

// By this name `efficiency` says that the pairs fill the volume evenly, whatever their sample shows.
inline constexpr const char* kEvenVolume = "volume";

class ProbeVolume {
 public:
  using Point = std::array<double, 3>;

  // Throws kInput unless `cut` encloses some space. The `places` of a sample's report, if any, stand in for
  // it.
  explicit ProbeVolume(const expr::Expression& cut, const Json& places = {});

  // For each seed a point, uniform in the volume or one of the places, that depends on that seed alone.
  std::vector<Point> draw(std::span<const uint64_t> seeds) const;

 private:
  Point in_box(uint64_t seed) const;
  // For each point, whether it lies in the volume.
  std::vector<uint8_t> inside(std::span<const Point> points) const;

  expr::Program cut_;
  std::array<expr::Range, 3> box_;
  std::vector<Point> places_;
  std::vector<int64_t> pairs_up_to_;  // At each place and those before.
};

// Throws kInput if the vetoes cost clearly more or less at the pairs' `places` than in the volume. The first
// two are the reports of live times. A pair that a muon made lies in that muon's veto, for up to the share
// `own_veto` of the time.
void require_pairs_fill_volume(const Json& in_volume, const Json& at_places, const Json& places,
                               double own_veto, const std::string& label,
                               const std::vector<std::string>& efficiency);

}  // namespace corrow
