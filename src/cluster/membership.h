#pragma once

#include <thread>

#include "volumes/context.h"

namespace corrow::cluster {

// This incarnation's entry in the catalog.
class Membership {
 public:
  // Registers a new incarnation, which counts as down until come_up(). Then seals the node's open volumes,
  // so that nothing which its disk may have lost can still be committed. From then on all the catalog's
  // transactions depend on its being the latest. Throws kRetry, and kInput if the node's address leads to
  // another process.
  Membership(Context context, Kv& kv);

  // Starts the heartbeat, and keeps the catalog told how the disks are. Throws kRetry.
  void come_up();
  // Starts answering the nodes that start later.
  void serve();

 private:
  void require_vacancy();
  void enrol();
  void fence_volumes();
  Duration lifetime();
  std::optional<Kv::Guard> tenure() const;
  void beat();
  void report_disks();

  Context context_;
  Kv& kv_;
  Clock::time_point next_beat_;
  std::jthread heartbeat_;
};

}  // namespace corrow::cluster
