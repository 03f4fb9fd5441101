#pragma once

#include <algorithm>
#include <map>
#include <mutex>

#include "base/types.h"

namespace corrow::cluster {

// Finds the nodes that keep holding up small writes, though by too little for any one write to leave them.
// Safe to use from many threads.
class Stragglers {
 public:
  // True if this write was late, and so were most of the node's last ones.
  bool note(NodeId node, Duration took, Duration usual) {
    const bool is_late = took > kTimesSlower * usual + kHarmless;
    std::lock_guard lock(mutex_);
    int& score = scores_[node];
    score = std::clamp(score + (is_late ? 2 : -1), 0, 2 * kScoreOfStraggler);
    return is_late && score >= kScoreOfStraggler;
  }

 private:
  static constexpr int kTimesSlower = 4;
  static constexpr Duration kHarmless = 25ms;
  static constexpr int kScoreOfStraggler = 6;

  std::mutex mutex_;
  std::map<NodeId, int> scores_;
};

}  // namespace corrow::cluster
