#pragma once

#include "base/api.h"
#include "volumes/context.h"

namespace corrow::cluster {

// The keys "nodes" and "redundancy" of the status in docs/protocol.md.
Json storage_status(Context context, const Directory& directory, const std::set<NodeId>& silent);

// The actions `drain` and `remove_node`.
void add_node_operations(Context context, Api& api);
// As Storage::disks.
Json disk_status(const Disks& disks);

}  // namespace corrow::cluster
