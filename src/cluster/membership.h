#pragma once

#include <thread>

#include "cluster/lease.h"
#include "cluster/liveness.h"

namespace corrow::cluster {

// This incarnation's entry in the catalog.
class Membership {
 public:
  // Registers a new incarnation, which counts as down until come_up(). From then on all the catalog's
  // transactions depend on its being the latest. Throws kInput if another process serves at the node's
  // address, and kRetry, also if the address leads nowhere.
  Membership(Context context, Kv& kv);

  // Marks the node up, and keeps the catalog told how the disks are. Throws kRetry.
  void come_up();

 private:
  void enrol();
  void report_disks();

  Context context_;
  Kv& kv_;
  std::optional<bool> is_reached_;  // The verdict on its address at the start.
  Liveness liveness_;
  std::optional<Lease> lease_;
  std::jthread upkeep_;
};

}  // namespace corrow::cluster
