#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <unordered_map>

#include "worker/pace.h"

namespace corrow {

// What searches of one form have in common, whatever their numbers and however long their lists. Never 0.
uint64_t shape_of_text(std::string_view request);

// Tells how long a new search would wait for this node's cores. A node sees nearly every search, so it knows
// what one of each shape has lately cost it: from this user, or else from any. A new shape costs the mean.
// Safe to use from many threads.
class Forecast {
 public:
  using Ticket = std::shared_ptr<void>;

  explicit Forecast(unsigned cores) : cores_(cores) {}

  // The call counts as in hand for as long as the ticket lives. `began` is when its search did, and `had`
  // gives the work that it has had on this node.
  Ticket take(Duration work, Clock::time_point began, std::function<Duration()> had);
  // The processor time of a search's first call.
  void learn(const std::string& user, uint64_t shape, Duration work);

  Duration work(const std::string& user, uint64_t shape) const;
  // Searches that have proved long don't count: they only take turns, and would keep others out for hours.
  // Age alone proves nothing, since in a long queue all are old.
  Pace pace(float stretch) const;

 private:
  struct Call {
    Duration work;
    Clock::time_point began;
    std::function<Duration()> had;
  };

  const unsigned cores_;
  mutable std::mutex mutex_;
  std::list<Call> calls_;
  std::unordered_map<uint64_t, Duration> work_;  // By shape, and by that and the user.
  Duration mean_work_{};
};

}  // namespace corrow
