#pragma once

#include <atomic>

#include "etcd/options.h"
#include "etcd/orders.h"
#include "etcd/start_plan.h"

namespace corrow::etcd {

// Starts the catalog when no member has a leader: after a power cut, from a backup, or as an operator says.
// Any number of nodes may do so at once, since each one's stop voids the tickets of the others.
class Starter {
 public:
  Starter(const EtcdOptions& options, const Directory& directory, const Supervisors& supervisors)
      : options_(options), directory_(directory), supervisors_(supervisors) {}

  // Looks at the other nodes, and starts the catalog if it is safe and this node's turn. False if it is
  // worth calling again soon. Call from one thread.
  bool step();

  // Some member has a leader. Call from step()'s thread.
  void rest();

  // Makes a new cluster's catalog, and waits for its leader. Throws kConflict if it has had one, and kRetry.
  void found();

  // Starts the catalog without waiting for this node's turn, or for the nodes in `lost`. Throws kConflict if
  // that would not be safe, and kRetry.
  void start_now(const std::set<NodeId>& lost = {});
  // The same, for an operator. It first makes sure that none of them answers.
  void declare_lost(const std::set<NodeId>& lost);

  // Stops the members on these nodes, which must be all voters, and starts as many of them as is safe.
  void start_widely(const Reports& reports);

  // Why there is no quorum, for an operator.
  std::string obstacle();

 private:
  using Plan = std::expected<StartPlan, std::string>;
  struct Listed {
    std::vector<NodeAddress> nodes;  // Those that a start counts.
    std::string slip;                // For an operator, if the list can't be read.
  };

  Plan plan_for(const Reports& reports, const std::set<NodeId>& lost = {}) const;
  Plan plan_with_all(Reports& reports, const std::set<NodeId>& lost = {});
  Listed listed() const;
  void require_enough(const Reports& reports) const;
  bool has_waited_long() const;
  Reports look_around();
  bool is_due(const StartPlan& plan) const;
  void start(Order::Kind kind, const Reports& reports, const std::set<NodeId>& lost, bool widely = false);
  Reports spread_mark(const StartPlan& plan, Reports stopped);
  void give_head_start(std::map<NodeId, Order>& orders);

  const EtcdOptions& options_;
  const Directory& directory_;
  const Supervisors& supervisors_;
  std::optional<Clock::time_point> possible_since_;
  std::string logged_obstacle_;
  std::atomic<Clock::time_point> led_at_ = Clock::now();
};

}  // namespace corrow::etcd
