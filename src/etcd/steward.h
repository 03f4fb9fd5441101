#pragma once

#include "etcd/change_plan.h"
#include "etcd/client.h"
#include "etcd/compactor.h"
#include "etcd/comparison.h"
#include "etcd/lead_timer.h"
#include "etcd/orders.h"
#include "etcd/starter.h"
#include "etcd/upkeep.h"

namespace corrow::etcd {

// Looks after the membership and the members' databases while this node's member leads. It keeps nothing
// that the next leader's node would need. Call from one thread.
class Steward {
 public:
  Steward(const EtcdOptions& options, const Directory& directory, const Supervisors& supervisors,
          Client& client, Starter& starter);

  // Makes at most one change. True if another may be due soon. `own` is this node's report.
  bool step(const Report& own);
  // This node's member does not lead.
  void rest();
  // The same, and it knows the member that does.
  void follow(const Report& own);
  // The nodes whose keys are revoked. Safe to call from any thread.
  void set_retired(std::set<NodeId> nodes);
  bool is_retired(NodeId node) const;
  // As the catalog has it. Safe to call from any thread.
  void set_down(NodeId node, bool down);
  // Likewise. 0 if the node has not said.
  void set_cores(NodeId node, unsigned cores);
  // As of the last step; none while resting. Safe to call from any thread.
  std::set<NodeId> voters_following() const;
  // The seats that it would fill. Safe to call from any thread.
  size_t wanted() const { return wanted_now_; }
  // As in a report. Safe to call from any thread.
  bool has_fenced() const { return has_fenced_; }
  // Passes the lead to another voter, which spares the catalog an election.
  void hand_over(uint64_t own_member) { hand_over_among(seats_, own_member); }

 private:
  std::vector<Seat> read_seats();
  bool is_down(NodeId node) const;
  Cores cores() const;
  Reports hear_from(std::vector<NodeId>& spares);
  size_t seats_for_now(std::vector<NodeId>& spares) const;
  void drop_spares(std::vector<NodeId>& spares, const std::function<bool(NodeId)>& unfit);
  std::vector<SeatHealth> assess(const std::vector<Seat>& seats, const Reports& reports);
  void note_voters(const std::vector<SeatHealth>& health);
  bool fence(const Report& own, const Reports& reports);
  void keep_seat();
  void record_change();
  void hand_over_among(const std::vector<Seat>& seats, uint64_t own_member);
  void move_lead(NodeId leader, uint64_t heir);
  bool leave_slow_disk(const Report& own, const Reports& following);
  void refresh_eligible();
  std::vector<NodeId> candidates(bool any);
  void park_for(NodeId joiner, const Reports& reports);
  void unpark(Seat seat);
  void admit(NodeId node, const Report& report, const Report& own);
  bool stop_member(NodeId node, const Report& report);
  void introduce(const Seat& learner);
  void carry_out(const MemberChange& change, const Seat& seat, const Reports& reports);
  void free_space(const Report& own, const Reports& following);
  void compare_voters(const Report& own, const Reports& following, bool at_once);
  bool awaits_witnesses(const Report& own, const Reports& following, const Reports& reports);
  bool stop_unfit(const Reports& following, const std::function<bool(NodeId, uint64_t member)>& is_unfit);
  void step_down(const Report& own, const Reports& reports);

  const EtcdOptions& options_;
  const Directory& directory_;
  const Supervisors& supervisors_;
  Client& client_;
  Starter& starter_;
  Compactor compactor_;
  LeadTimer lead_timer_{client_};
  std::vector<NodeAddress> eligible_;
  size_t wanted_;
  std::atomic<size_t> wanted_now_ = wanted_;
  std::vector<Seat> seats_;                             // As of the last step.
  bool all_staying_ = false;                            // Every seat follows, and none is leaving.
  Clock::time_point seats_hold_until_;                  // Set by a step that found nothing to do.
  std::map<uint64_t, Clock::time_point> following_at_;  // By member.
  std::map<NodeId, Clock::time_point> failed_at_;       // When a node last failed to answer or to join.
  std::map<NodeId, Clock::time_point> shunned_until_;
  std::map<NodeId, Clock::time_point> next_defragment_;  // No sooner.
  Clock::time_point next_spreading_;
  Clock::time_point left_slow_disk_at_;
  Duration slow_disk_pause_{};
  Clock::time_point compared_at_;
  int failed_comparisons_ = 0;  // In a row.
  int wider_starts_ = 0;        // Since enough members last agreed, or a further voter answered.
  size_t absent_at_wider_start_ = 0;
  Clock::time_point leading_since_;
  Comparison compared_;
  uint64_t introduced_ = 0;         // The last learner that witnesses have listed.
  std::optional<NodeId> unseated_;  // By fence(), though its seat can't be spared.
  std::atomic<bool> has_fenced_ = false;

  mutable std::mutex mutex_;
  std::set<NodeId> voters_following_;
  std::set<NodeId> retired_;
  std::set<NodeId> down_;
  Cores cores_;
};

}  // namespace corrow::etcd
