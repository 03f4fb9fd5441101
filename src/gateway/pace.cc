#include "gateway/pace.h"

#include <algorithm>

namespace corrow {
namespace {

// Among fewer nodes, uneven data looks just like a slow node.
constexpr size_t kLeastNodes = 32;
// A node lags if it takes this much longer than the median one.
constexpr double kLagFactor = 1.5;
constexpr Duration kLagMargin = 25ms;
constexpr double kRise = 1.2;
constexpr double kFall = 0.99;
constexpr double kMostWeight = 8;

}  // namespace

Pace::Weights Pace::weights() const {
  std::lock_guard lock(mutex_);
  return weights_;
}

void Pace::observe(Latencies latencies) {
  if (latencies.size() < kLeastNodes) return;
  const auto middle = latencies.begin() + std::ssize(latencies) / 2;
  std::ranges::nth_element(latencies, middle, {}, &Latencies::value_type::second);
  const auto limit = kLagFactor * middle->second + kLagMargin;

  std::lock_guard lock(mutex_);
  for (const auto& [node, latency] : latencies) {
    double& weight = weights_.try_emplace(node, 1).first->second;
    weight = std::min(weight * (latency > limit ? kRise : kFall), kMostWeight);
    if (weight <= 1) weights_.erase(node);
  }
}

}  // namespace corrow
