#include "worker/search_budget.h"

#include <algorithm>

namespace corrow {
namespace {

// The calls of one user that get a place beside a call which has every core.
constexpr size_t kFurtherCalls = 3;
// The users who get a place on a node that is otherwise full.
constexpr size_t kFurtherUsers = 8;

}  // namespace

SearchBudget::Place SearchBudget::place_for(const std::string& user, bool extra) {
  size_t& own = held_[user];
  const size_t each_user = runners_ + (extra ? 0 : kFurtherCalls);
  const size_t all = 2 * each_user + (own == 0 ? kFurtherUsers : 0);
  if (own >= each_user || all_held_ >= all) return nullptr;
  ++own;
  ++all_held_;
  return {this, [this, user](void*) { release(user); }};
}

// Those who wait are served at once, so that no newcomer gets ahead of them.
void SearchBudget::release(const std::string& user) {
  std::lock_guard lock(mutex_);
  --held_[user];
  --all_held_;
  for (Waiter& waiter : waiters_) {
    if (!waiter.place) waiter.place = place_for(waiter.user, /*extra=*/false);
  }
  granted_.notify_all();
}

SearchBudget::Place SearchBudget::take_place(const std::string& user, bool extra) {
  std::lock_guard lock(mutex_);
  return place_for(user, extra);
}

SearchBudget::Place SearchBudget::await_place(const std::string& user, Clock::time_point until,
                                              const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto waiter = waiters_.emplace(waiters_.end(), user, place_for(user, /*extra=*/false));
  granted_.wait_until(lock, stop, until, [&] { return waiter->place != nullptr; });
  Place place = std::move(waiter->place);
  waiters_.erase(waiter);
  if (!place) {
    fail(Fault::kRetry,
         "this node's memory budget for searches with wide windows is used up: user '{}' holds {} of the {} "
         "places taken. Run fewer such searches at once",
         user, held_[user], all_held_);
  }
  return place;
}

size_t SearchBudget::waiting() const {
  std::lock_guard lock(mutex_);
  return std::ranges::count(waiters_, nullptr, &Waiter::place);
}

}  // namespace corrow
