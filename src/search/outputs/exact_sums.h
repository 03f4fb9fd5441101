#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace corrow {

// Sums of float64s without rounding, so that no order or grouping of the terms changes a bit of them.
//
// A sum is kept as digits in base 2^32, which span every float64, and as counts of NaNs and of each infinity.
// Each of those is a plane, with an entry for every sum, and takes memory only once it is used.
class ExactSums {
 public:
  static constexpr size_t kPlanes = 71;

  explicit ExactSums(size_t count) : count_(count) {}

  // A `sign` of -1 takes back a term that was added.
  void add(size_t sum, double term, int sign = 1);
  // Adds `sign` times the sums of `other` from `first` to before `end`, once it is accumulated.
  void add_stretch(size_t sum, const ExactSums& other, size_t first, size_t end, int sign);
  // Makes each sum that of itself and all before it.
  void accumulate();
  // Makes room for another 2^31 terms in each sum.
  void carry();
  // The nearest float64.
  double operator[](size_t sum) const;

  // Sums add up entry by entry. A plane that is not in use is empty.
  std::span<const int64_t> plane(size_t index) const { return planes_[index]; }
  int64_t& entry(size_t plane, size_t sum) {
    if (planes_[plane].empty()) [[unlikely]]
      use(plane);
    return planes_[plane][sum];
  }

 private:
  void use(size_t plane);

  size_t count_;
  std::array<std::vector<int64_t>, kPlanes> planes_;
  std::vector<uint8_t> used_;  // Ascending.
};

}  // namespace corrow
