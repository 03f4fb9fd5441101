#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/types.h"

namespace corrow::dataset {

// The clocks of those who have written through this node, carried on by its monotonic clock. When a client is
// ahead of the nodes, they are the third party that tells which is wrong. Safe to use from many threads.
class WriterClocks {
 public:
  // That writer's clock has been believed, and says `now`. `writer` is the live run's, or 0 for a load.
  void note(const std::string& dataset, uint64_t writer, Nanos now);
  // The latest that it can be by the dataset's writers, or by all if `dataset` is empty. There is no bound
  // for the live writer that was noted last. nullopt if none is known.
  std::optional<Nanos> latest(const std::string& dataset, uint64_t writer) const;

 private:
  struct Reading {
    Nanos time = 0;
    Clock::time_point taken;
    uint64_t writer = 0;

    Nanos latest() const;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Reading> by_dataset_;
};

}  // namespace corrow::dataset
