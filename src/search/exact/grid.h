#pragma once

#include <vector>

#include "search/exact/kernels.h"

namespace corrow {

// Events sorted into cubes, for windows that hold thousands of events of which few are close. Finds the same
// events as kernels::find_close, at a cost that follows their number and not the window's.
class Grid {
 public:
  // Close events have `dx*dx + dy*dy + dz*dz <= squared`, and `radius` is the root of that.
  Grid(const kernels::Positions& events, size_t count, double radius, double squared);

  // Appends the indices from `first` to before `end` of the events close to `point`, ascending.
  void find(const std::array<double, 3>& point, uint32_t first, uint32_t end,
            std::vector<uint32_t>& out) const;

 private:
  struct Entry {
    std::array<double, 3> point;
    uint32_t index;
  };

  int64_t cell(double coordinate) const;
  size_t bucket(int64_t x, int64_t y, int64_t z) const;
  void find_in(size_t bucket, const std::array<double, 3>& point, uint32_t first, uint32_t end,
               std::vector<uint32_t>& out) const;

  double reach_;
  double cells_per_mm_;
  double squared_;
  int bucket_shift_;
  std::vector<uint32_t> starts_;  // Of each bucket's entries, and then their end.
  std::vector<Entry> entries_;    // By bucket, then index.
};

}  // namespace corrow
