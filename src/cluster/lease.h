#pragma once

#include <thread>

#include "volumes/context.h"

namespace corrow::cluster {

// Keeps this node up beside release 0.6.2, which knows only heartbeats under etcd's leases. They stop while
// other nodes find that the address has never led here, so that the node's data is repaired. From level 7 it
// does nothing.
class Lease {
 public:
  // `is_reached` is as from address_leads_here(). Throws kRetry.
  Lease(Context context, Kv& kv, std::optional<bool> is_reached);

 private:
  void check_address(const std::stop_token& stop);
  Duration lifetime();
  void beat();

  Context context_;
  Kv& kv_;
  Clock::time_point next_beat_;
  std::optional<bool> is_reached_;  // The last verdict on its address.
  std::atomic<bool> withholds_beats_ = false;
  std::jthread address_check_;
  std::jthread heartbeat_;
};

}  // namespace corrow::cluster
