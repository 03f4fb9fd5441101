#pragma once

#include <map>
#include <mutex>

#include "base/types.h"

namespace corrow::cluster {

// Nodes that let a caller down lately, as one with a hung disk does while it still answers pings.
// Safe to use from many threads.
class Shunned {
 public:
  void add(NodeId node, Duration period) {
    std::lock_guard lock(mutex_);
    until_[node] = Clock::now() + period;
  }
  bool contains(NodeId node) const {
    std::lock_guard lock(mutex_);
    const auto found = until_.find(node);
    return found != until_.end() && Clock::now() < found->second;
  }

 private:
  mutable std::mutex mutex_;
  std::map<NodeId, Clock::time_point> until_;
};

}  // namespace corrow::cluster
