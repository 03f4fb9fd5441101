#pragma once

#include "live_time/probe_volume.h"

namespace corrow {

// How far some events reach in a probe volume: along the axes and diagonals of its box, from the origin, and
// from the z axis.
class Extents {
 public:
  static constexpr size_t kWays = 28;
  static constexpr size_t kSteps = 256;  // Across the box, in each way.

  using Positions = std::array<std::vector<double>, 3>;
  using Reaches = std::array<float, kWays>;
  struct Reach {
    std::optional<ProbeVolume::Point> first;
    Reaches farthest{};
    bool is_one_point = true;  // As where a detector measures no position, or if there is no event.
  };

  explicit Extents(const ProbeVolume& volume);

  void add(const ProbeVolume::Point& event, Reach& reach) const;
  // The share of the volume that lies beyond the events.
  double share_beyond(const Reach& reach) const;
  // The share that lies in the chosen cells of the volume's grid.
  double share_in(const std::function<bool(size_t cell)>& chosen) const;

 private:
  Reaches reaches_of(const ProbeVolume::Point& point) const;
  size_t step_of(size_t way, float reach) const;

  std::array<expr::Range, 3> box_;
  Reaches least_;
  Reaches most_;
  std::vector<std::array<uint8_t, kWays>> points_;  // Steps of points that fill the volume.
  std::vector<size_t> cells_;                       // Of the same points.
};

}  // namespace corrow
