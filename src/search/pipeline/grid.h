#pragma once

#include <vector>

#include "search/pipeline/kernels.h"

namespace corrow {

// Cubes, each with a list of the events whose sphere or tube comes near it. For windows that hold thousands
// of events of which few are close: the cost of finding those follows their number, and not the window's.
class Grid {
 public:
  using Point = std::array<double, 3>;
  struct Box {
    Point low;
    Point high;
  };

  // Finds the same events as kernels::find_close: those with `dx*dx + dy*dy + dz*dz <= squared`. `radius` is
  // the root of that.
  Grid(const kernels::Positions& events, size_t count, double radius, double squared);
  // Finds the events whose line lies within `radius`, and perhaps some others. It is quick for points in
  // `box`.
  Grid(const kernels::Positions& through, const kernels::Positions& along, size_t count, double radius,
       const Box& box);

  // Appends the indices from `first` to before `end` of the events close to `point`, ascending.
  void find(const Point& point, uint32_t first, uint32_t end, std::vector<uint32_t>& out) const;

  // About what share of the events find() must try, where they lie thickest.
  double share() const { return share_; }
  size_t bytes() const;

 private:
  // Calls `enter(bucket)` for each cube that the event comes near.
  void trace_sphere(uint32_t event, auto enter) const;
  void trace_tube(uint32_t event, auto enter) const;
  void fill(size_t buckets, auto trace);
  int64_t cell(double coordinate) const;
  size_t bucket(const std::array<int64_t, 3>& cube) const;
  bool is_close(const Point& point, uint32_t event) const;

  double reach_;
  double cells_per_mm_ = 0;
  double squared_ = 0;
  std::vector<Point> points_;
  std::vector<Point> directions_;  // Only for tubes. Each has length 1, or is NaN if the event is a stray.
  std::vector<uint32_t> strays_;   // Lines too odd to trace.
  Box box_{};
  int bucket_shift_ = 0;
  std::vector<uint32_t> starts_;   // Of each bucket's entries, and then their end.
  std::vector<uint32_t> entries_;  // By bucket, then index.
  double share_ = 0;
};

}  // namespace corrow
