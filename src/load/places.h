#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "base/api.h"

namespace corrow::dataset {

// The loads that may fill their buffers at one time. A user has no more loads than there are places. Users
// take turns, so however many or slow one user's loads are, another's gets a place. Safe to use from many
// threads.
class Places {
 public:
  // A load asks for another's place once it has waited for `turn`.
  explicit Places(size_t count, Duration turn = 1s) : count_(count), turn_(turn) {}

  bool is_any_taken();

  // One load's claim.
  class Place {
   public:
    // Waits some turns for the place, or throws kRetry.
    Place(Places& places, const Caller& caller);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    // While the handle lives, `ask` is called when another user's turn has come. It must be quick, and must
    // lead to give_up() on another thread.
    [[nodiscard]] std::shared_ptr<void> when_wanted(std::function<void()> ask);
    void give_up();
    // Waits to have it again. Throws kRetry if the client has gone.
    void retake();

   private:
    friend class Places;
    bool wait(std::unique_lock<std::mutex>& lock, Clock::time_point deadline);

    Places& places_;
    const Caller& caller_;
    std::function<void()> ask_;
    bool is_asked_ = false;
    Clock::time_point since_;  // When it last got the place.
  };

 private:
  using Queue = std::list<Place*>;

  size_t held_by(const std::string& user) const;
  bool may_enter(const Place& waiter) const;
  const Place* next() const;
  void ask_for(const Place& waiter);

  const size_t count_;
  const Duration turn_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Queue all_;      // Those that have had a place.
  Queue holding_;  // This and the next, the earliest first.
  Queue waiting_;
  bool last_was_new_ = false;  // The load that last got a place.
};

}  // namespace corrow::dataset
