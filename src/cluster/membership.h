#pragma once

#include <thread>

#include "cluster/liveness.h"

namespace corrow::cluster {

// This incarnation's entry in the catalog.
class Membership {
 public:
  // Registers a new incarnation, which counts as down until come_up(). From then on all the catalog's
  // transactions depend on its being the latest. Throws kInput if another process serves at the node's
  // address, and kRetry, also if the address leads nowhere.
  Membership(Context context);

  // Marks the node up, and keeps the catalog told how the disks are. Throws kRetry.
  void come_up();

 private:
  void enrol();
  void report_disks();

  Context context_;
  Liveness liveness_;
  std::jthread upkeep_;
};

}  // namespace corrow::cluster
