#pragma once

#include <algorithm>
#include <vector>

#include "expr/number.h"

namespace corrow::expr {

// The edges of bins, ascending. A bin includes its lower edge.
struct Edges {
  std::vector<double> real;  // Rounded up, so that they place a float64 exactly.
  // The same rounded up to integers, where float64 is too coarse to place an integer among them, as it is for
  // times since 1970. Otherwise empty.
  std::vector<Wide> whole;

  static Edges of(const std::vector<Number>& edges);
  size_t bins() const { return real.size() - 1; }
  Number operator[](size_t index) const;
};

// Finds values among edges. It guesses that the bins are even, but lets the edges decide.
template <class T>
class BinFinder {
 public:
  // Keeps a reference to `edges`.
  explicit BinFinder(const std::vector<T>& edges)
      : edges_(edges.data()),
        count_(edges.size()),
        first_(static_cast<double>(edges.front())),
        last_bin_(static_cast<double>(count_ - 2)),
        bins_per_unit_((last_bin_ + 1) / beyond_first(edges.back())) {}

  // The number of edges that are at most `value`; for NaN, all.
  size_t operator()(auto value) const {
    if (value < edges_[0]) return 0;
    if (!(value < edges_[count_ - 1])) return count_;
    const auto guess = static_cast<int64_t>(std::min(last_bin_, beyond_first(value) * bins_per_unit_));
    if ((edges_[guess] <= value) & (value < edges_[guess + 1])) return guess + 1;
    return std::upper_bound(edges_, edges_ + count_, value) - edges_;
  }

 private:
  double beyond_first(auto value) const { return static_cast<double>(value) - first_; }

  const T* edges_;
  size_t count_;
  double first_;
  double last_bin_;
  double bins_per_unit_;
};

}  // namespace corrow::expr
