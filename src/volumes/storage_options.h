#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <string>

#include "base/directory.h"
#include "base/threads.h"

namespace corrow {

// docs/configuration.md has the settings that fill these in.
struct StorageOptions {
  std::string cluster_id;
  NodeAddress self;
  unsigned cores = 1;
  std::string directory;  // This node's own folder; made if absent.
  // As DiskOptions::listed.
  std::function<std::vector<std::string>()> disks = [] { return std::vector<std::string>(); };

  // Raw packs are coded once the cluster has two more nodes than fragments, and are three copies until
  // then. With 1 data fragment they are always three copies.
  uint32_t raw_data_fragments = 7;
  uint32_t raw_parity_fragments = 3;

  Duration down_after = 10s;       // For a node that answers no pings, before it is down.
  Duration disk_timeout = 30s;     // For a disk that hangs, before its data is rebuilt.
  Duration repair_delay = 20s;     // For a node that is down to come back, before its data is rebuilt.
  Duration sweep_grace = 10min;    // For a writer to commit, and for readers of a released object to finish.
  Duration scrub_pause = 10min;    // Between passes over the disk.
  Duration rebalance_pause = 10s;  // Between looks at how evenly the data is spread.
  // Written by each node. Faster repair would take the cores that searches need.
  uint64_t repair_bytes_per_second = uint64_t{std::min(12 * core_count(), 200U)} << 20;
  uint64_t scrub_bytes_per_second = 16 << 20;

  // The catalog's voters, who also say which nodes are down. It must not wait. Without it, all nodes vote.
  std::function<std::vector<NodeId>()> voters;
  // The nodes that the operator has named as wiped, or as never installed.
  std::function<std::set<NodeId>()> unlisted = [] { return std::set<NodeId>(); };
  // Told at the start of each removal of a user that this node's memo shows, before a newer memo replaces it.
  std::function<void(const std::string&)> recall_removal = [](const std::string&) {};
  // Told again and again whether this node is draining.
  std::function<void(bool)> note_draining = [](bool) {};
  // Told again and again, once another process has started as this node. This one can then change nothing in
  // the catalog, and should end.
  std::function<void()> replaced = [] {};
};

}  // namespace corrow
