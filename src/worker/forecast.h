#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "worker/pace.h"

namespace corrow {

// What searches of one form have in common, whatever their numbers and however long their lists. Never 0.
uint64_t shape_of_text(std::string_view request);

// Tells how long a new cheap search would wait for this node's cores. A node sees nearly every search, so it
// knows the size that one of each shape has lately had: from this user, or else from any. A new shape has the
// mean size. Safe to use from many threads.
class Forecast {
 public:
  using Ticket = std::shared_ptr<void>;
  // Of a call's search on this node, for each core.
  struct Progress {
    Duration size{};
    Duration had{};
  };

  // The call counts as in hand for as long as the ticket lives.
  Ticket take(Clock::time_point came, std::function<Progress()> progress, std::string user = {});
  // Unless that is the search's whole size, it can only raise the mean.
  void learn(const std::string& user, uint64_t shape, Duration size, bool is_whole = true);

  // A dear search soon shows itself, and a cheap one that is taken for dear must wait for all other cheap
  // ones. So this is kDear only if nearly all of the shape have been dear, and else goes by the rest.
  Duration size(const std::string& user, uint64_t shape) const;
  // A new call waits for the work that is left of all calls which are due before it, and no less than one
  // that is no dearer and has had no turn yet. Dear calls don't count, nor those of a user who `floods` the
  // node.
  Pace pace(float stretch, const std::function<bool(const std::string&)>& floods = {}) const;

 private:
  struct Call {
    Clock::time_point came;
    std::function<Progress()> progress;
    std::string user;
  };
  struct Shape {
    std::optional<Duration> size;  // Of its cheap searches.
    float dear_share = 0;
  };

  mutable std::mutex mutex_;
  std::list<Call> calls_;
  std::unordered_map<uint64_t, Shape> shapes_;  // By shape, and by that and the user.
  Duration mean_size_{};                        // Of all cheap searches.
};

}  // namespace corrow
