#pragma once

#include <cstddef>

#include "base/types.h"

namespace corrow {

// Decides when a search stops waiting for its last few nodes, and asks other holders as well. A node is
// measured against the others in the same search, so a load that slows them all sets nothing off, and the
// extra work has a bound.
class Stragglers {
 public:
  Stragglers() = default;
  // The search's first round has this many calls, for this many rows.
  Stragglers(size_t calls, uint64_t rows) : calls_(calls), spare_rows_(rows / kSpareShare) {}

  // A call of the first round has been answered. They come in order of time.
  void answered(Duration took) {
    if (++answered_ == (calls_ + 1) / 2) median_ = took;
  }

  // Whether a call for `rows` rows that has waited this long should be hedged. If so, it is paid for.
  bool grant(Duration waited, uint64_t rows) {
    if (4 * answered_ < 3 * calls_ || waited < kFactor * median_ + kMargin || spare_rows_ <= 0) return false;
    spare_rows_ -= static_cast<int64_t>(rows);
    return true;
  }

 private:
  static constexpr int kFactor = 2;
  static constexpr Duration kMargin = 5ms;
  static constexpr uint64_t kSpareShare = 8;

  size_t calls_ = 0;
  size_t answered_ = 0;
  Duration median_{};
  int64_t spare_rows_ = 0;
};

}  // namespace corrow
