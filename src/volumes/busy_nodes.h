#pragma once

#include <mutex>
#include <unordered_map>

#include "membership/peers.h"

namespace corrow::cluster {

// The reply is empty unless the node's disks are merely busy: some have work, and none is slow at it.
inline constexpr std::string_view kIsBusyMethod = "storage.is_busy";

// What other nodes have lately said of their disks. All waiting calls share one question to each node. Safe
// to use from many threads.
class BusyNodes {
 public:
  explicit BusyNodes(Peers& peers) : peers_(peers) {}

  // Asks the node if what it last said is old. Nullopt until it answers, or has been slow to.
  std::optional<bool> is_busy(NodeId node);

 private:
  struct Word {
    bool busy = false;
    Clock::time_point heard;
    std::optional<Clock::time_point> asked;
  };

  Peers& peers_;
  std::mutex mutex_;
  std::unordered_map<NodeId, Word> words_;
};

}  // namespace corrow::cluster
