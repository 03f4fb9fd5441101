#pragma once

#include <thread>

#include "volumes/context.h"

namespace corrow::cluster {

// This incarnation's entry in the catalog.
class Membership {
 public:
  // Registers a new incarnation, which counts as down until come_up(). Then seals the node's open volumes,
  // so that nothing which its disk may have lost can still be committed. From then on all the catalog's
  // transactions depend on its being the latest. Throws kInput if another process serves at the node's
  // address, and kRetry, also if the address leads nowhere.
  Membership(Context context, Kv& kv);

  // Starts the heartbeat, and keeps the catalog told how the disks are. The heartbeat stops while other nodes
  // find that the address has never led here, so that the node's data is repaired. Throws kRetry.
  void come_up();

 private:
  std::string unreached() const;
  void check_address(const std::stop_token& stop);
  void enrol();
  void fence_volumes();
  Duration lifetime();
  std::optional<Kv::Guard> tenure() const;
  void beat();
  void report_disks();

  Context context_;
  Kv& kv_;
  Clock::time_point next_beat_;
  std::optional<bool> is_reached_;  // The last verdict on its address.
  std::atomic<bool> withholds_beats_ = false;
  std::jthread address_check_;
  std::jthread heartbeat_;
};

}  // namespace corrow::cluster
