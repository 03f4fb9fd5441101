#pragma once

#include "cluster/repair_plan.h"

namespace corrow::cluster {

// A slot for `self` to take from a fuller node, if it holds well under its share of the index or of the raw
// records. Each such move narrows the gap between the two, so moves come to an end.
std::optional<Job> choose_rebalance(const Roster& roster, const VolumeList& volumes, NodeId self);

}  // namespace corrow::cluster
