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

  // The call counts as in hand for as long as the ticket lives. `had` gives the work that its search has had
  // on this node. From `short_work` on, that has the low priority.
  Ticket take(Duration work, Clock::time_point came, std::function<Duration()> had, std::string user = {},
              Duration short_work = kLongWork);
  // The processor time that a search has had here. Unless that is its whole cost, it can only raise the mean.
  void learn(const std::string& user, uint64_t shape, Duration work, bool is_whole = true);

  Duration work(const std::string& user, uint64_t shape) const;
  // How much work a search may have at the usual priority, if it is expected to need so much. That goes by
  // what is usual here, since a search that dropped would wait behind all newer ones like it.
  Duration short_work(Duration expected) const;
  // Short calls count by the work that they still need. Long ones take turns by user, for hours perhaps, so
  // each such user counts a little. No wait is shorter than that of a short call which has had no turn yet.
  // All calls of a user who `floods` the node are long ones.
  Pace pace(float stretch, const std::function<bool(const std::string&)>& floods = {}) const;

 private:
  struct Call {
    Duration work;
    Clock::time_point came;
    std::function<Duration()> had;
    std::string user;
    Duration short_work;
  };

  const unsigned cores_;
  mutable std::mutex mutex_;
  std::list<Call> calls_;
  std::unordered_map<uint64_t, Duration> work_;  // By shape, and by that and the user.
  Duration mean_work_{};                         // Of all that are not long.
};

}  // namespace corrow
