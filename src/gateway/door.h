#pragma once

#include "base/counters.h"
#include "base/transport.h"
#include "gateway/longest_queue.h"
#include "membership/health.h"
#include "worker/admission.h"
#include "worker/forecast.h"

namespace corrow {

// Decides whether a gateway takes on a new search. Refusing here wastes no work, where refusing slices would
// waste what the other nodes had done. Close `transport` before destroying it. Safe to use from many threads.
//
// A search is let in if it would not wait long for the work ahead of it, and the calls in hand are not too
// many for a node's threads. So dear searches are refused long before cheap ones.
//
// Most searches visit most nodes, so under overload they queue on the slowest, and the others look idle. A
// gateway learns from the LongestQueue, or else from its searches, which node that is, and asks it before
// each new one. It holds two more to the same limits, since they show a burst sooner: its own node, and its
// own searches that still await a first result.
class Door {
 public:
  // `lag` is as OwnLag gives it.
  Door(Transport& transport, Health& health, const Admission& backlog, Forecast& forecast,
       LongestQueue& longest, std::function<Duration()> lag, unsigned cores, Counter& refused);

  // Keep the ticket until the search has a first result. Throws kRetry if the user has a full share, and
  // Overloaded if the cluster has. A `shape` of 0 is unknown.
  Admission::Ticket let_in(const std::string& user, uint64_t shape);

  // Call it several times a second. The queue of a node that is not busy comes from a fault, and searches go
  // round it.
  void watch(bool is_busy);
  // A node that is hard at work says that it has this many calls in hand.
  void note_backlog(NodeId node, size_t calls);

 private:
  // Crosses the network as it is.
  struct Load {
    uint64_t own = 0;  // Of the user who asks.
    uint64_t all = 0;  // Taking at most a share from any user.
    uint64_t limit = 0;
    Duration wait{};  // For the search that asks.

    bool has_share() const;
    bool is_full(Duration lead = {}) const;
    bool is_full_for_all() const { return Load{0, all, limit, wait}.is_full(); }
  };

  // A user's, since this gateway last let one of their searches in.
  struct Refusals {
    Clock::time_point first;
    Clock::time_point last;
  };

  Duration knock(const std::string& user);
  Load load_of(const Admission& calls, const std::string& user) const;
  Load load_here(const std::string& user, uint64_t shape) const;
  std::optional<Load> ask_busiest(const std::string& user, uint64_t shape, Duration lead);
  void refuse_if_full(const Load& load, const std::string& user, Duration lead);

  Transport& transport_;
  Health& health_;
  const Admission& backlog_;
  Forecast& forecast_;
  LongestQueue& longest_;
  const std::function<Duration()> lag_;
  const size_t limit_;
  Counter& refused_;
  std::mutex mutex_;
  NodeId busiest_ = 0;
  size_t its_backlog_ = 0;  // As last heard.
  // Once it is full for all, the questions of hundreds of gateways would take its core. So each believes that
  // answer for a while, and twice as long if it gets it again.
  Load believed_;
  uint64_t believed_shape_ = 0;  // Its wait holds for no other.
  Clock::time_point believed_until_;
  Duration believed_for_{};
  std::map<std::string, Refusals> refusals_;
  Admission unanswered_{"searches", {.each_user = SIZE_MAX, .all = SIZE_MAX}};
};

}  // namespace corrow
