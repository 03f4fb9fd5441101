#pragma once

#include <span>

#include "liveness.pb.h"
#include "membership/ring.h"

namespace corrow::cluster {

// Whom one node pings, and what it concludes: the rules of docs/formats/liveness.md. It does no I/O and reads
// no clock. Silence is counted in this node's own rounds, so its being paused counts against nobody.
// Safe to use from many threads.
class Vigil {
 public:
  // The fewest for which a node may be silent, if it is to be down within twice as many.
  static constexpr int64_t kFewestRounds = 10;

  Vigil(Process self, int64_t rounds_to_down) : self_(self), rounds_to_down_(rounds_to_down) {}

  // Begins a round, and returns the pings to send.
  std::map<NodeId, Ping> round(const Ring& ring, std::span<const NodeId> voters);
  // An answer to one of those, however late.
  void hear(NodeId node, const Pong& pong);
  Pong answer(const Ping& ping);

  // What to ask all voters now: whether they reach this node, if it is down; or, if it is a voter, whether
  // they have lost those that it has. It names nobody if there is nothing to ask.
  Ping motion(const Ring& ring) const;

 private:
  struct Watch {
    int64_t silent_from;  // The first round since its last answer.
    int64_t wanted_until = 0;
    bool has_answered = false;
  };

  Watch& watch(Process process, int64_t rounds);
  void watch_successors(const Ring& ring);
  void note_touch(std::span<const NodeId> voters);
  bool was_just_heard(NodeId node) const;
  int64_t missed(const Watch& watch) const { return round_ - watch.silent_from; }
  bool is_lost(const Watch& watch) const;
  bool is_cut_off() const;

  const Process self_;
  const int64_t rounds_to_down_;

  mutable std::mutex mutex_;
  int64_t round_ = 0;
  std::map<Process, Watch> watches_;
  std::map<NodeId, int64_t> heard_in_;  // The round of each other node's last answer, if that is recent.
  int64_t rounds_unanswered_ = 0;       // By all. The present round is among them.
  int64_t rounds_without_voter_ = 0;
  int64_t rounds_in_touch_ = 0;  // As a voter, with most of the voters.
};

// What most of the voters have said to a motion.
struct Verdict {
  Verdict(const Ping& motion, std::span<const Pong> answers, size_t voters);

  std::vector<Process> lost;
  std::vector<Process> reached;
};

constexpr size_t majority_of(size_t voters) { return voters / 2 + 1; }
constexpr bool is_majority(size_t some, size_t voters) { return some >= majority_of(voters); }

}  // namespace corrow::cluster
