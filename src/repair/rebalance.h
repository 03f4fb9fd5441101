#pragma once

#include "repair/repair_plan.h"

namespace corrow::cluster {

struct Balance {
  // By tier: bytes, for each node that takes data, counting moves under way as made.
  std::array<std::unordered_map<NodeId, double>, 2> loads;
  uint64_t bytes = 0;  // Of one slot of each volume.
  int64_t volumes = 0;
};
Balance weigh(const Roster& roster, const VolumeWalk& volumes);

// A slot for `self` to take from a node that is fuller for its size, if it holds well under its share of the
// index or of the raw records. Each such move narrows the gap between the two, so moves come to an end.
std::optional<Job> choose_rebalance(const Roster& roster, const Balance& balance, const VolumeWalk& volumes,
                                    NodeId self);

}  // namespace corrow::cluster
