#pragma once

#include "base/counters.h"
#include "membership/peers.h"
#include "store/disks.h"
#include "volumes/cluster_map.h"
#include "volumes/storage_options.h"

namespace corrow::cluster {

// What the parts of one node's storage share.
struct Context {
  NodeId self;
  uint64_t incarnation;  // Tells this process from every other that has been the node.
  const StorageOptions& options;
  Catalog& catalog;
  ClusterMap& map;
  Peers& peers;
  Disks& store;
  Counters& counters;
};

}  // namespace corrow::cluster
