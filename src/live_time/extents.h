#pragma once

#include "live_time/probe_volume.h"
#include "search/search.h"

namespace corrow {

// How far some events reach in a probe volume: along the axes and diagonals of its box, from the origin, and
// from the z axis. It is kept in a tally, so it is the same however the events are split.
class Extents {
 public:
  static constexpr size_t kWays = 28;
  static constexpr size_t kSteps = 256;  // Across the box, in each way.
  static constexpr size_t kKeys = (kWays + 1) * kSteps;

  using Positions = std::array<std::vector<double>, 3>;

  explicit Extents(const ProbeVolume& volume);

  // Adds those of the events that are `chosen` to the extent whose keys start at `first_key`.
  void count(const Positions& events, std::span<const uint32_t> chosen, uint64_t first_key, Page& page) const;
  // As they do where a detector measures no position. True also if there is no event.
  static bool is_one_point(const Tally& total, uint64_t first_key);
  // The share of the volume that lies beyond the events.
  double share_beyond(const Tally& total, uint64_t first_key) const;
  // The share that lies in the chosen cells of the volume's grid.
  double share_in(const std::function<bool(size_t cell)>& chosen) const;

 private:
  using Reaches = std::array<float, kWays>;

  Reaches reaches_of(const ProbeVolume::Point& point) const;
  size_t step_of(size_t way, float reach) const;

  std::array<expr::Range, 3> box_;
  Reaches least_;
  Reaches most_;
  std::vector<std::array<uint8_t, kWays>> points_;  // Steps of points that fill the volume.
  std::vector<size_t> cells_;                       // Of the same points.
};

}  // namespace corrow
