#pragma once

#include <map>

#include "gateway/attention.h"

namespace corrow {

// The first few nodes of which a search believes something. If it seems true of more than may be in trouble,
// the cause is more likely load, or the gateway's own lines. Each place comes free after kOverdue.
class Few {
 public:
  // Gives the node a place, if there is one.
  bool admits(NodeId node) {
    const auto now = Clock::now();
    std::erase_if(since_, [&](const auto& place) { return now - place.second > kOverdue; });
    if (since_.size() < kMostInTrouble) since_.try_emplace(node, now);
    return since_.contains(node);
  }

 private:
  std::map<NodeId, Clock::time_point> since_;
};

}  // namespace corrow
