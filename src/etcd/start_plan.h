#pragma once

#include <expected>
#include <set>

#include "etcd/forks.h"

namespace corrow::etcd {

struct StartPlan {
  Order::Kind kind = Order::RESUME;  // Or FOUND, or RESTORE.
  std::set<NodeId> nodes;            // The others rejoin as learners, once these have a leader.
  uint32_t generation = 0;
  bool hears_all = true;   // No voter is absent.
  bool under_way = false;  // A quorum already runs, and may just be slow to elect.
  std::set<Fork> forks;
  uint64_t declaration = 0;  // Of a log that has taken the last fork, if any has.
  std::optional<Mark> mark;  // If this begins a history in place of another.
};

// Whether any shows that the cluster has had a catalog.
bool has_a_past(const Reports& reports);

// Which members may start when there is no leader, or what must be waited for. An operator has declared
// that the nodes in `lost` and their disks are gone. A log whose history an earlier declaration gave up
// counts as wiped, and no history starts that a report shows to be overtaken.
//
// A commit is on a quorum of q disks, of which f may since have been wiped or replaced by old ones. Logs
// ranked by last term and index put all its holders first. So with fewer than q - f voters absent, the first
// q that answered include a holder. Even with the absent ones, fewer than q running members lack the commit,
// so none of those can be elected. If they elect nobody, later tries start as many as that argument allows.
//
// The plan is safe only if every member that answered stays stopped from its report until its order, and
// if the reports are as many as fence.h asks.
std::expected<StartPlan, std::string> plan_start(const std::vector<NodeId>& founders, const Reports& reports,
                                                 const std::set<NodeId>& lost = {});

}  // namespace corrow::etcd
