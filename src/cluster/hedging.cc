#include "cluster/hedging.h"

#include <algorithm>
#include <bit>

namespace corrow::cluster {
namespace {

constexpr Duration kLeastDelay = 3ms;
// A call that is this late may overdraw the budget, which those that are barely late keep near empty.
constexpr Duration kLeastUrgentDelay = 20ms;
constexpr int64_t kOverdraft = 8 << 20;
// A call that is this late is hedged whatever it costs.
constexpr Duration kLeastHopelessDelay = 500ms;
constexpr int64_t kBytesToEarnOne = 50;
constexpr int64_t kMostSaved = 32 << 20;

}  // namespace

// Calls under 64 KiB share an estimate, and so do those within each factor of four above.
Hedging::Estimate& Hedging::estimate_for(size_t bytes) {
  return estimates_[std::min<size_t>((std::bit_width(bytes >> 16) + 1) / 2, estimates_.size() - 1)];
}

void Hedging::learn(size_t bytes, Duration took) {
  std::lock_guard lock(mutex_);
  Estimate& estimate = estimate_for(bytes);
  estimate.deviation += (std::chrono::abs(took - estimate.mean) - estimate.deviation) / 16;
  estimate.mean += (took - estimate.mean) / 16;
  budget_ = std::min<int64_t>(kMostSaved, budget_ + bytes / kBytesToEarnOne);
}

bool Hedging::grant(size_t bytes, Duration waited, size_t cost) {
  if (waited < kLeastDelay) return false;
  std::lock_guard lock(mutex_);
  const Estimate& estimate = estimate_for(bytes);
  const Duration delay = estimate.mean + 4 * estimate.deviation;
  if (waited > std::max(4 * delay, kLeastHopelessDelay)) return true;
  const int64_t credit = waited > std::max(2 * delay, kLeastUrgentDelay) ? kOverdraft : 0;
  if (waited < delay || budget_ + credit < static_cast<int64_t>(cost)) return false;
  budget_ -= cost;
  return true;
}

}  // namespace corrow::cluster
