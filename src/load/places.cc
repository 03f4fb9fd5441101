#include "load/places.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace corrow::dataset {
namespace {

constexpr int kTurnsToWaitAtFirst = 5;  // Then the client tries another node.
// Each of those keeps a few megabytes.
constexpr size_t kMostWithoutPlace = 16;

}  // namespace

bool Places::is_any_taken() {
  std::lock_guard lock(mutex_);
  return !holding_.empty();
}

size_t Places::held_by(const std::string& user) const {
  return std::ranges::count(holding_, user, [](const Place* each) { return each->caller_.user; });
}

bool Places::may_enter(const Place& waiter) const {
  const auto is_own = [&](const Place* each) { return each->caller_.user == waiter.caller_.user; };
  return std::ranges::contains(all_, &waiter) || (all_.size() < count_ + kMostWithoutPlace &&
                                                  std::cmp_less(std::ranges::count_if(all_, is_own), count_));
}

// The one that has waited longest, of the users who have fewest. New loads don't wait for long, so every
// other turn is theirs.
const Places::Place* Places::next() const {
  auto waiters = waiting_ | std::views::filter([this](const Place* each) { return may_enter(*each); });
  const auto first = std::ranges::min_element(waiters, {}, [this](const Place* each) {
    return std::pair(held_by(each->caller_.user), !std::ranges::contains(all_, each) == last_was_new_);
  });
  return first == waiters.end() ? nullptr : *first;
}

// The user who has most gives one up, if that evens the shares out, or if the waiter's user has none.
void Places::ask_for(const Place& waiter) {
  if (std::ranges::any_of(holding_, &Place::is_asked_)) return;
  const size_t own = held_by(waiter.caller_.user);
  const auto held = [this](const Place* each) { return held_by(each->caller_.user); };
  auto others =
      holding_ | std::views::filter([&](const Place* each) {
        return each->ask_ && Clock::now() >= each->since_ + turn_ && (own == 0 || held(each) > own + 1);
      });
  const auto most = std::ranges::max_element(others, {}, held);
  if (most == others.end()) return;
  (*most)->is_asked_ = true;
  (*most)->ask_();
}

Places::Place::Place(Places& places, const Caller& caller) : places_(places), caller_(caller) {
  std::unique_lock lock(places_.mutex_);
  if (!wait(lock, Clock::now() + kTurnsToWaitAtFirst * places_.turn_))
    fail(Fault::kRetry, "this node is busy with other loads");
  places_.all_.push_back(this);
}

Places::Place::~Place() {
  std::lock_guard lock(places_.mutex_);
  places_.all_.remove(this);
  places_.holding_.remove(this);
  places_.changed_.notify_all();
}

bool Places::Place::wait(std::unique_lock<std::mutex>& lock, Clock::time_point deadline) {
  const auto began = Clock::now();
  const auto is_due = [this] { return places_.holding_.size() < places_.count_ && places_.next() == this; };
  places_.waiting_.push_back(this);
  for (bool is_gone = false; !is_due() && !is_gone && Clock::now() < deadline;) {
    if (Clock::now() >= began + places_.turn_ && places_.next() == this) places_.ask_for(*this);
    if (places_.changed_.wait_for(lock, places_.turn_ / 4, is_due)) break;
    const bool is_under_way = std::ranges::contains(places_.all_, this);
    lock.unlock();
    if (is_under_way) caller_.working();
    is_gone = caller_.gone();
    lock.lock();
  }
  const bool has_place = is_due();
  places_.waiting_.remove(this);
  if (has_place) {
    places_.holding_.push_back(this);
    places_.last_was_new_ = !std::ranges::contains(places_.all_, this);
  }
  since_ = Clock::now();
  places_.changed_.notify_all();
  return has_place;
}

std::shared_ptr<void> Places::Place::when_wanted(std::function<void()> ask) {
  std::lock_guard lock(places_.mutex_);
  ask_ = std::move(ask);
  return {nullptr, [this](void*) {
            std::lock_guard lock(places_.mutex_);
            ask_ = nullptr;
          }};
}

void Places::Place::give_up() {
  std::lock_guard lock(places_.mutex_);
  is_asked_ = false;
  places_.holding_.remove(this);
  places_.changed_.notify_all();
}

void Places::Place::retake() {
  std::unique_lock lock(places_.mutex_);
  if (!std::ranges::contains(places_.holding_, this) && !wait(lock, Clock::time_point::max()))
    fail(Fault::kRetry, "the load was cancelled");
}

}  // namespace corrow::dataset
