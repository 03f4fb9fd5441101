#pragma once

#include "repair/repair_plan.h"

namespace corrow::cluster {

struct Balance {
  // Bytes, for each node that takes data, counting moves under way as made.
  using Loads = std::unordered_map<NodeId, double>;
  std::array<Loads, 2> loads;  // By tier.
  uint64_t bytes = 0;          // Of one slot of each volume.
  int64_t volumes = 0;
};
Balance weigh(const Roster& roster, const VolumeWalk& volumes);

// Once a node holds well under its share of the index or of the raw records, it takes slots until it has all
// of its share.
class Rebalancer {
 public:
  explicit Rebalancer(NodeId self) : self_(self) {}

  // A slot to take from a node that is fuller for its size. Each such move narrows the gap between the two,
  // so moves come to an end.
  std::optional<Job> choose(const Roster& roster, const Balance& balance, const VolumeWalk& volumes);

 private:
  const NodeId self_;
  std::array<bool, 2> is_catching_up_{};  // By tier.
};

}  // namespace corrow::cluster
