#pragma once

#include <span>

#include "index/footer.h"

namespace corrow {

// The loops that encoding a segment spends its time in, compiled for this processor. Every processor gives
// the same results.
class EncodeKernels {
 public:
  static const EncodeKernels& best();

  // The least and the greatest of `words`, taken as signed. There is at least one.
  virtual std::pair<int64_t, int64_t> extremes(std::span<const uint64_t> words) const = 0;

  // A summary for each subset, which is the rows whose mark is `wanted`, in one pass over the column.
  struct Subset {
    std::span<const uint8_t> marks;
    uint8_t wanted;
  };
  virtual std::vector<ColumnSummary> summarise(const Column& column,
                                               std::span<const Subset> subsets) const = 0;

  // Events in time order.
  struct Points {
    static constexpr size_t kGroup = 32;
    static constexpr size_t kMostLag = 48;
    static constexpr size_t kLeading = 32 * kGroup;

    std::array<uint64_t, kLeading + kMostLag> time;
    std::array<double, kLeading + kMostLag> x, y, z;
  };
  // Sets `marks` for both events of each pair that is at most `time` and the root of `distance_squared`
  // apart, and whose first is a leading one and under kMostLag places before its second.
  virtual void mark_pairs(const Points& points, uint64_t time, double distance_squared,
                          std::span<uint8_t, Points::kLeading + Points::kMostLag> marks) const = 0;

 protected:
  ~EncodeKernels() = default;
};

}  // namespace corrow
