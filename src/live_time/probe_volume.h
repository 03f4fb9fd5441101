#pragma once

#include "expr/analysis.h"
#include "live_time/changes.h"

namespace corrow {

// Number `index` of the random sequence that `seed` names. Any node can compute any of them.
uint64_t seeded_random(uint64_t seed, uint64_t index);

// As a cut on one event, the points at which both members of a probe could pass the search's cuts. Throws
// kInput for a cut that probes can't follow, unless the option `volume` says where it lets pairs lie.
// A correction by run or time is taken at its middle value.
expr::Expression volume_of_cuts(const SearchRequest& request, const Changes& changes);

// Whether a veto depends on where a pair lies.
bool needs_volume(const SearchSpec& search);
bool vetoes_read_place_of(const SearchSpec& search, expr::Subject member);
bool is_about_position(const expr::Expression& cut);
// Whether the place only corrects what the test is about: an energy, or another column by a table.
bool is_corrected_by_place(const expr::Expression& test);

class ProbeVolume {
 public:
  using Point = std::array<double, 3>;

  static constexpr size_t kCellsAcross = 8;
  static constexpr size_t kCells = kCellsAcross * kCellsAcross * kCellsAcross;

  // Throws kInput unless `cut` encloses some space.
  explicit ProbeVolume(const expr::Expression& cut);

  // For each seed a point, uniform in the volume, that depends on that seed alone.
  std::vector<Point> draw(std::span<const uint64_t> seeds) const;
  // For each point, whether it lies in the volume.
  std::vector<uint8_t> inside(std::span<const Point> points) const;
  const std::array<expr::Range, 3>& box() const { return box_; }
  // Which part of a grid over the volume holds a point of it.
  size_t cell_of(const Point& point) const { return cell_in(box_, point); }
  static size_t cell_in(const std::array<expr::Range, 3>& box, const Point& point);

 private:
  Point in_box(uint64_t seed) const;

  expr::Program cut_;
  std::array<expr::Range, 3> box_;
};

}  // namespace corrow
