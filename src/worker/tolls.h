#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/types.h"

namespace corrow {

// Among many machines some are always far slower than most, or have other work, and all searches would queue
// there. So the busier a node is, the higher its toll, and the more of its segments go to their other
// holders. That takes no further call. Where all are as busy, nothing moves. Safe to use from many threads.
//
// A gateway has too few searches to know the tolls from its own replies. So each search carries those that
// its gateway knows to all nodes. Each has its own age, since the one that matters comes last.
class Tolls {
 public:
  // This node is busy for as long as any of these lives.
  std::shared_ptr<void> occupy();
  // What it adds to its price as a home, in 256ths of the dearest spare's.
  uint8_t own() const;

  void hear(NodeId node, uint8_t toll);
  // By node. One that is too old to tell is 0.
  std::vector<uint8_t> all() const;

  // For another node to merge, which keeps the newer of each.
  Bytes list() const;
  void merge(std::string_view list);

 private:
  struct Known {
    uint8_t toll = 0;
    Clock::time_point heard;
  };

  double busy_share(Clock::time_point now) const;
  void count(int change);

  mutable std::mutex mutex_;
  int calls_ = 0;
  double busy_share_ = 0;
  Clock::time_point counted_ = Clock::now();
  std::vector<Known> known_;  // By node.
};

}  // namespace corrow
