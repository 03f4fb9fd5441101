#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "volumes/busy_nodes.h"

namespace corrow::cluster {

// The calls that a holder is working on, and the volume that each has got to. Safe to use from many threads.
class ReadsInHand {
 public:
  struct Read {
    const ReadName name;
    std::atomic<uint64_t> volume;
  };

  // It is in hand until the result is destroyed.
  std::shared_ptr<Read> add(ReadName name, uint64_t volume) {
    std::lock_guard lock(mutex_);
    const auto place = reads_.emplace(reads_.end(), name, volume);
    return {&*place, [this, place](Read*) {
              std::lock_guard ended(mutex_);
              reads_.erase(place);
            }};
  }

  std::vector<std::pair<ReadName, uint64_t>> all() {
    std::lock_guard lock(mutex_);
    std::vector<std::pair<ReadName, uint64_t>> all;
    for (const Read& read : reads_) all.emplace_back(read.name, read.volume);
    return all;
  }

 private:
  std::mutex mutex_;
  std::list<Read> reads_;
};

}  // namespace corrow::cluster
