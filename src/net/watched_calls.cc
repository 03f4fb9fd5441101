#include "net/watched_calls.h"

#include <map>
#include <utility>

#include "base/threads.h"

namespace corrow {

WatchedCalls::WatchedCalls(std::function<bool(const std::string&)> is_denied)
    : is_denied_(std::move(is_denied)),
      thread_(run_periodically("calls", 1s, [this](const std::stop_token&) { look(); })) {}

std::shared_ptr<void> WatchedCalls::watch(std::string token, std::function<void()> cancel) {
  const std::lock_guard lock(mutex_);
  const auto call = calls_.insert(calls_.end(), {std::move(token), std::move(cancel)});
  return {&*call, [this, call](void*) {
            const std::lock_guard ended(mutex_);
            calls_.erase(call);
          }};
}

// Only at the second look, so that a call which is getting on can tell its client the reason.
void WatchedCalls::look() {
  std::map<std::string, bool> denied;
  std::unique_lock lock(mutex_);
  for (const Call& call : calls_) denied[call.token] = false;
  lock.unlock();
  for (auto& [token, verdict] : denied) verdict = is_denied_(token);
  lock.lock();
  for (Call& call : calls_) {
    if (std::exchange(call.denied, denied[call.token]) && call.denied) call.cancel();
  }
}

}  // namespace corrow
