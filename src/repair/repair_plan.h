#pragma once

#include <set>

#include "volumes/roster.h"

namespace corrow::cluster {

// Something for this node to do about one slot.
struct Job {
  enum Kind {
    kMend,       // Fetch what its own slot lacks.
    kTakeOver,   // From a node that is down, draining or unable to mend it.
    kRebalance,  // Take over from a node that has more than its share, or is too close to another holder.
    kWiden,      // Add a copy, as this slot.
    kSeal,       // Keep a late commit out of a volume that has nothing to repair.
    kGiveUp,     // Withdraw as heir, after a job that failed.
  };
  Kind kind;
  uint64_t volume;
  int slot;
  NodeId holder;
  bool is_pressing = false;  // When the job was planned.
};

// The volume can lose no more machines, so its repair gives way to nothing.
inline bool is_pressing(const Roster& roster, const Volume& volume) { return roster.tolerance(volume) <= 0; }
// Some node is copying the slot, and seems able to finish.
bool has_able_heir(const Roster& roster, const Slot& slot);
// Its holder wants rid of it.
inline bool is_leaving(const Roster& roster, const Slot& slot) {
  return roster[slot.node()].draining || (slot.leaving() && roster[slot.node()].up);
}
// An earlier holder can be asked for what the slot lacks.
inline bool has_former_up(const Roster& roster, const Volume& volume, const Slot& slot) {
  return needs_former(volume, slot) && roster[slot.former()].up;
}
// The same, for what is written off. It is fetched all the same, so that the earlier holder is free to leave.
inline bool is_offered_remains(const Roster& roster, const Volume& volume, const Slot& slot) {
  return slot.has_former() && roster[slot.former()].up && !is_empty(volume.written_off() & slot.missing());
}
// Some slot is not whole, or is on its way to another node. Or the volume is empty but open, and is losing a
// holder: a paused writer could still commit what that has.
bool is_unsettled(const Roster& roster, const Volume& volume);

// Finds this node's share of the cluster's repairs. Nodes need not agree: a claim in the catalog decides who
// does a job, and a job that its first choice leaves undone falls to the next.
class RepairPlanner {
 public:
  // `is_here` says whether one of this node's disks has files of a volume.
  RepairPlanner(
      NodeId self, Duration delay, std::function<bool(uint64_t)> is_here = [](uint64_t) { return false; })
      : self_(self), delay_(delay), is_here_(std::move(is_here)) {}
  // The most endangered volume first. None while this node counts as down. A `held` node keeps its slot in
  // each volume that lacks nothing else.
  std::vector<Job> plan(const Roster& roster, const VolumeList& unsettled, Clock::time_point now,
                        std::optional<NodeId> held = {});
  // The nodes whose repair the last plan held back, because too many went down at once.
  const std::set<NodeId>& awaited() const { return awaited_; }

 private:
  std::set<NodeId> find_awaited(const Roster& roster, const VolumeList& unsettled,
                                Clock::time_point now) const;
  bool may_await(const NodeState& node, Clock::time_point now) const;
  Duration absence(const Roster& roster, NodeId node, Clock::time_point now) const;
  std::optional<Job> job_for(const Roster& roster, uint64_t id, const Volume& volume, Clock::time_point now);
  Duration note_wait(uint64_t id, int slot, bool counts);
  bool is_own_turn(const Roster& roster, uint64_t id, const Volume& volume, int slot, Duration waited) const;
  bool needs_successor(const Roster& roster, const Volume& volume, const Slot& slot,
                       Clock::time_point now) const;

  const NodeId self_;
  const Duration delay_;
  const std::function<bool(uint64_t)> is_here_;
  std::optional<NodeId> held_;
  std::set<NodeId> awaited_;
  std::map<NodeId, Clock::time_point> last_awaited_;
  Clock::time_point last_plan_;
  Duration since_last_plan_{};
  // For each slot that needs a successor: for how long no heir has been at work on it.
  std::map<std::pair<uint64_t, int>, Duration> waits_, waits_before_;
};

}  // namespace corrow::cluster
