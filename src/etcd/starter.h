#pragma once

#include <atomic>

#include "base/transport.h"
#include "etcd/options.h"
#include "etcd/start_plan.h"

namespace corrow::etcd {

// Starts the catalog when no member has a leader: for the first time, after a power cut, or from a backup.
// Any number of nodes may do so at once, since each one's stop voids the tickets of the others.
class Starter {
 public:
  Starter(const EtcdOptions& options, const Directory& directory, Transport& transport)
      : options_(options), directory_(directory), transport_(transport) {}

  // Looks at the other nodes, and starts the catalog if it is safe and this node's turn. False if it is
  // worth calling again soon. Call from one thread.
  bool step();

  // Some member has a leader. Call from step()'s thread.
  void rest();

  // Starts the catalog now, without these nodes. Throws kConflict if that would not be safe.
  void declare_lost(const std::set<NodeId>& lost);

  // Stops the members on these nodes, which must be all voters, and starts as many of them as is safe.
  void start_widely(const Reports& reports);

  // Why there is no quorum, for an operator.
  std::string obstacle();

 private:
  std::expected<StartPlan, std::string> plan_for(const Reports& reports, const std::set<NodeId>& lost = {});
  bool has_waited_long() const;
  Reports look_around();
  bool is_due(const StartPlan& plan, const Reports& reports) const;
  void start(Order::Kind kind, const Reports& reports, const std::set<NodeId>& lost, bool widely = false);
  void give_head_start(std::map<NodeId, Order>& orders);

  const EtcdOptions& options_;
  const Directory& directory_;
  Transport& transport_;
  std::optional<Clock::time_point> possible_since_;
  std::string logged_obstacle_;
  std::atomic<Clock::time_point> led_at_ = Clock::now();
};

}  // namespace corrow::etcd
