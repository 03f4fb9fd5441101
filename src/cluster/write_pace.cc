#include "cluster/write_pace.h"

#include <algorithm>

#include "cluster/holder.h"

namespace corrow::cluster {
namespace {

constexpr Duration kForEachTry = 300ms;
constexpr int kMostTriesCounted = 8;
constexpr Duration kMostLearnt = 5s;
// About what a part costs to send to three nodes again, on a slow and busy network.
constexpr Duration kForEachFurtherPart = 500ms;
constexpr Duration kLaggardsRest = 30s;

}  // namespace

void WritePace::observe(Duration took) {
  std::lock_guard lock(mutex_);
  latest_[observed_++ % latest_.size()] = took;
}

// The median follows a cluster that is busy throughout, but not one slow disk.
WritePace::Patience WritePace::patience(int tries, size_t fragment_bytes) const {
  std::unique_lock lock(mutex_);
  auto took = latest_;
  const size_t count = std::min(observed_, took.size());
  lock.unlock();
  std::nth_element(took.begin(), took.begin() + count / 2, took.begin() + count);
  const Duration least = std::min(tries, kMostTriesCounted) * kForEachTry;
  const Duration stalled = std::max(least, std::min(4 * took[count / 2], kMostLearnt)) +
                           static_cast<int>(fragment_bytes / (kCallBytes + 1)) * kForEachFurtherPart;
  return {.stalled = stalled, .part = std::max(10 * least, 3 * stalled)};
}

// Two nodes may be slow at once, so the third slowest is the measure.
Duration WritePace::Patience::behind(std::vector<Duration> took) const {
  std::ranges::sort(took, std::greater());
  return std::max(stalled, 4 * took.at(2));
}

void WritePace::add_laggard(NodeId node) { laggards_.add(node, kLaggardsRest); }

}  // namespace corrow::cluster
