#pragma once

#include <memory>
#include <mutex>
#include <set>

namespace corrow::cluster {

// Keeps this node's sweeper and its repairs off the same volume, so that neither acts on files which the
// other is changing. Safe to use from many threads.
class VolumeLocks {
 public:
  // Held for as long as the handle lives. Null if someone else holds it.
  [[nodiscard]] std::shared_ptr<void> try_lock(uint64_t volume) {
    std::lock_guard lock(mutex_);
    if (!held_.insert(volume).second) return nullptr;
    return {this, [this, volume](void*) {
              std::lock_guard lock(mutex_);
              held_.erase(volume);
            }};
  }

 private:
  std::mutex mutex_;
  std::set<uint64_t> held_;
};

}  // namespace corrow::cluster
