#pragma once

#include "repair/repair_plan.h"

namespace corrow::cluster {

// A job by which `self` would let a settled volume survive more: it takes a slot that shares a machine or a
// rack with more others than it would here, or gives an index volume one more of its `copies`. Each such job
// leaves less to improve, so they come to an end. They leave room for new data: `free_shares` are those of
// its disks, by tier.
std::optional<Job> choose_reshaping(const Roster& roster, const VolumeWalk& volumes, NodeId self,
                                    std::array<double, 2> free_shares, int copies);

}  // namespace corrow::cluster
