#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "volumes/roster.h"
#include "worker/pace.h"

namespace corrow {

// What a gateway knows of every node's Pace. Dealing, hedging and admission all go by it. Safe to use from
// many threads.
//
// With hundreds of gateways, each has few searches, and its last word of a node may be old. But its own node
// sees nearly every search. So a node's queue is taken to rise and fall with this one's, and a difference
// that was heard fades as such a queue would drain.
//
// No node can tell whether its cores are slower than the others', or its rows dearer. That shows only across
// a search, and it lasts. So a gateway that has seen it tells all nodes.
class Paces {
 public:
  struct Outlook {
    Duration wait{};
    float slowness = 1;    // Beside the usual node, with its queue. 1 unless it is clearly slower.
    float cost = 1;        // See Costs.
    float starvation = 1;  // Like `slowness`, but by its stretch alone, and beside this node too.
  };
  using Word = std::pair<NodeId, Pace>;
  // By node, the time of a core for an equal share of a search, beside the usual node's.
  using Costs = std::vector<float>;
  // What a node did for one search.
  struct Showing {
    NodeId node = 0;
    Duration work{};
    float stretch = 1;
    double weight = 0;  // As of a Hand.
  };

  // `own` gives this node's, or the default while it says nothing of the others. `tell_all` must not block.
  explicit Paces(
      std::function<Pace()> own, std::function<void(const Costs&)> tell_all = [](const Costs&) {})
      : own_(std::move(own)), tell_all_(std::move(tell_all)) {}

  // From a search that has ended, unless some gateway has just done so.
  void compare(std::span<const Showing> showings, Clock::time_point now = Clock::now());
  void adopt(Costs costs, Clock::time_point now = Clock::now());

  float own_stretch() const { return own_().stretch; }
  void hear(std::span<const Word> words, Clock::time_point now = Clock::now());
  // For a call in that lane, by node.
  std::vector<Outlook> outlook(size_t lane, const cluster::Roster& roster,
                               Clock::time_point now = Clock::now()) const;

  // For as long as the result lives, a search of this gateway waits, whatever for.
  std::shared_ptr<void> note_waiting(const std::string& user, size_t lane, Clock::time_point since);
  // A new search is taken to wait at least as long as those that are no dearer. That shows the queues that no
  // node can see. But those of just one other user may wait only because nodes put that user last.
  Duration least_wait(const std::string& user, size_t lane, Clock::time_point now = Clock::now()) const;
  // With no wait below that.
  std::vector<Outlook> outlook_of_new(const std::string& user, size_t lane, const cluster::Roster& roster,
                                      Clock::time_point now = Clock::now()) const;

 private:
  struct Known {
    Pace pace;  // Its waits less this node's.
    Clock::time_point heard = Clock::time_point::min();
  };

  const std::function<Pace()> own_;
  const std::function<void(const Costs&)> tell_all_;
  mutable std::mutex mutex_;
  std::vector<Known> known_;                                                  // By node.
  std::multimap<Clock::time_point, std::pair<std::string, size_t>> waiting_;  // Users and lanes.
  Costs costs_;
  Clock::time_point compared_ = Clock::time_point::min();
};

}  // namespace corrow
