#pragma once

#include <thread>

#include "membership/vigil.h"
#include "volumes/context.h"

namespace corrow::cluster {

// This node's part in telling which nodes are up: it makes a Vigil's calls, and commits the
// voters' verdicts.
class Liveness {
 public:
  // Answers and pings from now on, since a voter's word is needed while it checks its disks.
  explicit Liveness(Context context);

  // Marks this node up, and does so again whenever it is down and most voters reach it. Throws kRetry.
  void come_up();

 private:
  std::shared_ptr<const Ring> ring();
  void ping(const std::stop_token& stop);
  void judge(const std::stop_token& stop);
  Verdict put_to_voters(const Ping& motion, const std::stop_token& stop);
  void mark_up();

  Context context_;
  const Duration round_;
  const std::shared_ptr<Vigil> vigil_;  // Calls may outlast a start that fails.

  std::mutex ring_mutex_;
  std::shared_ptr<const Roster> roster_;
  std::shared_ptr<const Ring> ring_;  // Of `roster_`.

  std::jthread pinger_;  // It never waits for etcd.
  std::jthread judge_;
};

// As this node last knew them.
std::vector<NodeId> voters_of(Context context);

// In one commit. It spares those that were marked up after `evidence_from`. Throws kRetry.
void mark_down(Catalog& catalog, std::span<const Process> processes, Kv::Revision evidence_from);

}  // namespace corrow::cluster
