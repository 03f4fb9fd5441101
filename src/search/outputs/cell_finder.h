#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace corrow {

// Places values among the edges of one axis, a vector at a time.
struct CellFinder {
  // Keeps a reference to `its_edges`, which ascend.
  explicit CellFinder(std::span<const double> its_edges);

  // Multiplies each of `cells` by this axis's number of them, and adds how many edges are at most its value;
  // for NaN, all.
  void refine(std::span<const double> values, std::span<uint32_t> cells) const;

  std::span<const double> edges;
  double bins_per_unit;
  double off_by = 0;           // No edge lies so many bins from where even ones would.
  std::vector<double> padded;  // If that is too far: the edges, and infinities up to a power of two.
};

}  // namespace corrow
