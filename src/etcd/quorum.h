#pragma once

#include <algorithm>
#include <map>

#include "base/types.h"
#include "etcd_supervisor.pb.h"

namespace corrow::etcd {

// From the nodes that answered.
using Reports = std::map<NodeId, Report>;

constexpr size_t quorum(size_t voters) { return voters / 2 + 1; }

// How many machines may fail, by losing their disks or coming back on old ones, without loss of a commit.
constexpr size_t failures_tolerated(size_t founders) { return std::min<size_t>(2, (founders - 1) / 2); }
// The fewest voters that have a quorum after that many failures.
constexpr size_t fewest_voters(size_t founders) { return 2 * failures_tolerated(founders) + 1; }
// Whether a cold start must wait for the `absent` voters, when the logs of `gone` others are known to be
// lost.
constexpr bool needs_absent(size_t voters, size_t absent, size_t gone, size_t tolerated) {
  return absent > 0 && absent + std::max(tolerated, gone) >= quorum(voters);
}

}  // namespace corrow::etcd
