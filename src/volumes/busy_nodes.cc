#include "volumes/busy_nodes.h"

namespace corrow::cluster {
namespace {

constexpr Duration kFreshFor = 50ms;
// Pings find a paused node sooner.
constexpr Duration kPatience = 500ms;

}  // namespace

std::optional<bool> BusyNodes::is_busy(NodeId node) {
  std::unique_lock lock(mutex_);
  const auto now = Clock::now();
  Word& word = words_[node];
  if (now - word.heard < kFreshFor) return word.busy;
  if (word.asked) return now - *word.asked < kPatience ? std::nullopt : std::optional(false);
  word.asked = now;
  lock.unlock();
  peers_.call(node, kIsBusyMethod, {}, 4 * kPatience, {}, [this, &word](const Reply& reply) {
    std::lock_guard answered(mutex_);
    word = {reply && !reply->empty(), Clock::now()};
  });
  return std::nullopt;
}

}  // namespace corrow::cluster
