#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <unordered_map>

#include "base/types.h"

namespace corrow {

// What searches of one form have in common, whatever their numbers. Never 0.
uint64_t shape_of_text(std::string_view request);

// Tells how long a new search would wait for this node's cores. A node sees nearly every search, so it knows
// what one of each shape has lately cost it, and takes a new shape to cost the mean. Safe to use from many
// threads.
class Forecast {
 public:
  using Ticket = std::shared_ptr<void>;

  // `stretch` is as CorePace gives it.
  explicit Forecast(
      unsigned cores, std::function<float()> stretch = [] { return 1; })
      : cores_(cores), stretch_(std::move(stretch)) {}

  // The call counts as in hand for as long as the ticket lives. `began` is when its search did, and `had`
  // gives the work that it has had on this node.
  Ticket take(uint64_t shape, Clock::time_point began, std::function<Duration()> had);
  // A search has been let in, and counts until its call comes.
  void expect(uint64_t shape);
  // The processor time of a search's first call.
  void learn(uint64_t shape, Duration work);

  Duration work(uint64_t shape) const;
  // Less work goes first, so no call in hand holds the search up for longer than its own takes. Searches that
  // have proved long don't count: they only take turns, and would keep others out for hours. Age alone proves
  // nothing, since in a long queue all are old.
  Duration wait(uint64_t shape) const;

 private:
  struct Call {
    uint64_t shape;
    Clock::time_point began;
    std::function<Duration()> had;
  };

  Duration known_work(uint64_t shape) const;

  const unsigned cores_;
  const std::function<float()> stretch_;
  mutable std::mutex mutex_;
  std::list<Call> calls_;
  std::list<Call> expected_;
  std::unordered_map<uint64_t, Duration> work_;  // By shape.
  Duration mean_work_{};
};

}  // namespace corrow
