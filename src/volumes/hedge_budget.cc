#include "volumes/hedge_budget.h"

#include <algorithm>

namespace corrow::cluster {
namespace {

// A call that is this late may overdraw the budget, which those that are barely late keep near empty.
constexpr Duration kLeastUrgentDelay = 20ms;
constexpr int64_t kOverdraft = 8 << 20;
// A call that is this late is hedged whatever it costs.
constexpr Duration kLeastHopelessDelay = 500ms;
constexpr int64_t kBytesToEarnOne = 50;
constexpr int64_t kMostSaved = 32 << 20;

}  // namespace

void HedgeBudget::earn(size_t bytes) {
  std::lock_guard lock(mutex_);
  bytes_ = std::min<int64_t>(kMostSaved, bytes_ + bytes / kBytesToEarnOne);
}

bool HedgeBudget::grant(Duration waited, Duration limit, size_t cost) {
  if (waited < limit) return false;
  if (waited > std::max(4 * limit, kLeastHopelessDelay)) return true;
  const int64_t credit = waited > std::max(2 * limit, kLeastUrgentDelay) ? kOverdraft : 0;
  std::lock_guard lock(mutex_);
  if (bytes_ + credit < static_cast<int64_t>(cost)) return false;
  bytes_ -= cost;
  return true;
}

}  // namespace corrow::cluster
