#pragma once

#include "expr/analysis.h"
#include "live_time/live_cells.h"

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

// A sample of where pairs lie: the `places` of member_sample().
class PairPlaces {
 public:
  struct Place {
    Nanos time;
    ProbeVolume::Point point;
    int64_t pairs, pairs_before;
  };
  // A probe is tried in each combination of these: at a pair's place, and without the events in reach of that
  // pair, which may have made it, as a muon makes neutrons.
  enum Way : uint8_t { kAtPlace = 1, kWithoutOwn = 2, kWays = 4 };
  using TriedAndVetoed = std::function<std::pair<int64_t, int64_t>(const LiveCells::Cell&, size_t way)>;

  explicit PairPlaces(const Json& places);
  bool empty() const { return all_.empty(); }
  // That of a random pair of those times, if they have one.
  const Place& pick(Interval times, uint64_t seed) const;
  // Throws kInput if, in any stretch of cells, the vetoes cost clearly more or less here than in the volume.
  void require_even(std::span<const LiveCells::Cell> cells, const std::vector<std::string>& efficiency,
                    const TriedAndVetoed& probes) const;

 private:
  std::span<const Place> within(Interval times) const;

  std::vector<Place> all_;  // In time order.
};

}  // namespace corrow
