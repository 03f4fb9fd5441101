#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>

#include "base/types.h"

namespace corrow {

// What a veto, or some other test, has lately done. Threads may overwrite each other's notes.
class Yield {
 public:
  static constexpr double kUntriedPrice = 75;  // At least.

  // It took `time` for so many items, and dropped this share of the pairs.
  void note(Duration time, size_t items, double share) {
    const double known = items_.load(kRelaxed), added = static_cast<double>(items);
    const double weight = added / (known + added);
    items_.store(std::min(known + added, kRemembered), kRelaxed);
    share_.store(std::lerp(share_.load(kRelaxed), share, weight), kRelaxed);
    each_.store(
        std::lerp(each_.load(kRelaxed), static_cast<double>(time / 1ns) / std::max(added, 1.0), weight),
        kRelaxed);
  }

  // Tests are best made from the lowest price up. It should take `scan` nanoseconds more for each item than
  // the cheapest.
  double price(double scan) const {
    return std::max(kLeastCost + scan, each_.load(kRelaxed)) / (share_.load(kRelaxed) + kLeastShare);
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr double kRemembered = 4096, kLeastCost = 20, kLeastShare = 1.0 / 64;

  // One that is untried counts as a few items, of which a quarter were dropped.
  std::atomic<double> items_ = 16, share_ = 0.25, each_ = 0;
};

// How rare a member is.
struct MemberShare {
  std::atomic<uint64_t> steps = 0;
  std::atomic<double> of_entries = 0;  // In its layer, by the last sample.
  std::atomic<double> pairs_each = 0;  // In the last step.
};

}  // namespace corrow
