#include "corrowd/memory_plan.h"

#include <algorithm>

namespace corrow {
namespace {

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kForEachLoad = 768 * kMiB;
constexpr uint64_t kLeastForRequests = 192 * kMiB;
// More would only let more searches crawl together.
constexpr uint64_t kRequestsForEachCore = 768 * kMiB;

// Messages only wait there, so more than the cores can soon work off would be of no use.
uint64_t for_messages(uint64_t memory, unsigned cores) { return std::min(memory / 16, cores * (256 * kMiB)); }

}  // namespace

MemoryPlan::MemoryPlan(uint64_t memory, unsigned cores)
    : arriving(std::max(640 * kMiB, for_messages(memory, cores))),
      arrived(for_messages(memory, cores)),
      for_method(std::max(128 * kMiB, memory / 32)),
      appends(std::clamp(memory / 5, 784 * kMiB, 1024 * kMiB)) {
  const uint64_t fixed = kRestBytes + kLeastForRequests + arriving + arrived + 2 * for_method + appends;
  const uint64_t left = memory - std::min(memory, fixed);
  loads = std::max(std::min({std::clamp(cores, 2U, 16U) * kForEachLoad, memory / 3, left / 2}), kForEachLoad);
  cache = std::clamp(left - std::min(left, loads), memory / 8, memory / 3);
  reading = kLeastForRequests + std::max(cache, left - std::min(left, loads));
  requests = std::min(reading - cache / 8, (cores + 1) * kRequestsForEachCore);
}

}  // namespace corrow
