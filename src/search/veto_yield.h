#pragma once

#include <algorithm>
#include <atomic>
#include <ranges>
#include <span>
#include <vector>

namespace corrow {

// What a veto has done so far.
struct VetoYield {
  std::atomic<uint64_t> nanoseconds = 0;
  std::atomic<uint64_t> dropped = 0;
};

// The vetoes' numbers. Those that have dropped the most pairs for their time come first.
inline std::vector<uint32_t> by_yield(std::span<const VetoYield> yields) {
  std::vector<std::pair<double, uint32_t>> costs;  // Of dropping one pair.
  for (const VetoYield& yield : yields)
    costs.emplace_back(static_cast<double>(yield.nanoseconds) / static_cast<double>(yield.dropped + 1),
                       costs.size());
  std::ranges::sort(costs);
  return {std::from_range, std::views::values(costs)};
}

}  // namespace corrow
