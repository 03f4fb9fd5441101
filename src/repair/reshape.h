#pragma once

#include "repair/repair_plan.h"

namespace corrow::cluster {

// A job by which `self` would let a settled volume survive more: it takes a slot that shares a machine or a
// rack with more others than it would here, or gives an index volume one more of its `copies`. Each such job
// leaves less to improve, so they come to an end.
std::optional<Job> choose_reshaping(const Roster& roster, const VolumeWalk& volumes, NodeId self, int copies);

}  // namespace corrow::cluster
