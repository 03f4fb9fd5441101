#pragma once

#include <mutex>
#include <unordered_map>

#include "base/types.h"

namespace corrow::cluster {

// How many ranges this node awaits from each holder's disks. A busy disk keeps them waiting longer, so the
// count follows what other nodes ask of it too. Safe to use from many threads.
class Backlog {
 public:
  // They count until the result is destroyed.
  std::shared_ptr<void> add(NodeId node, size_t ranges) {
    std::lock_guard lock(mutex_);
    ranges_[node] += ranges;
    return {nullptr, [this, node, ranges](void*) {
              std::lock_guard ended(mutex_);
              ranges_[node] -= ranges;
            }};
  }

  size_t of(NodeId node) {
    std::lock_guard lock(mutex_);
    return ranges_[node];
  }

 private:
  std::mutex mutex_;
  std::unordered_map<NodeId, size_t> ranges_;
};

}  // namespace corrow::cluster
