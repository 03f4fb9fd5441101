#pragma once

#include <algorithm>
#include <atomic>
#include <ranges>
#include <span>
#include <vector>

#include "base/types.h"

namespace corrow {

// What a veto, or some other test, has done so far.
struct Yield {
  std::atomic<uint64_t> nanoseconds = 0;
  std::atomic<uint64_t> dropped = 0;

  void note(Duration time, uint64_t items) { nanoseconds += time / 1ns, dropped += items; }
};

// The tests' numbers. Those that have dropped the most for their time come first.
inline std::vector<uint32_t> by_yield(std::span<const Yield> yields) {
  std::vector<std::pair<double, uint32_t>> costs;  // Of dropping one.
  for (const Yield& yield : yields)
    costs.emplace_back(static_cast<double>(yield.nanoseconds) / static_cast<double>(yield.dropped + 1),
                       costs.size());
  std::ranges::sort(costs);
  return {std::from_range, std::views::values(costs)};
}

// How rare a member is.
struct MemberShare {
  std::atomic<uint64_t> steps = 0;
  std::atomic<double> of_entries = 0;  // In its layer, by the last sample.
};

}  // namespace corrow
