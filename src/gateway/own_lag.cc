#include "gateway/own_lag.h"

#include "membership/peers.h"

namespace corrow {
namespace {

constexpr Duration kBetweenPings = 100ms;
constexpr Duration kLongestBelief = 500ms;
constexpr Duration kTimeout = 10s;

}  // namespace

Duration OwnLag::measure() {
  std::unique_lock lock(mutex_);
  const auto now = Clock::now();
  const Duration lag = std::max(now - answered_ < kLongestBelief ? took_ : 0s, now - pinged_.value_or(now));
  if (pinged_ || now - answered_ < kBetweenPings) return lag;
  pinged_ = now;
  lock.unlock();
  transport_.call(self_, Peers::kPingMethod, {}, kTimeout, {}, [this, now](const Reply&) {
    std::lock_guard ended(mutex_);
    pinged_.reset();
    answered_ = Clock::now();
    took_ = answered_ - now;
  });
  return lag;
}

}  // namespace corrow
