#pragma once

#include <cstdint>
#include <span>

namespace corrow {

// Places values among the edges of one axis, a vector at a time.
class CellFinder {
 public:
  // Keeps a reference to `edges`, which ascend.
  explicit CellFinder(std::span<const double> edges);

  // Multiplies each of `cells` by this axis's number of them, and adds how many edges are at most its value;
  // for NaN, all.
  void refine(std::span<const double> values, std::span<uint32_t> cells) const;

 private:
  std::span<const double> edges_;
  double bins_per_unit_;  // 0 unless the edges are so even that this leads to the nearest.
};

}  // namespace corrow
