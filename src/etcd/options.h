#pragma once

#include <functional>
#include <set>

#include "base/directory.h"
#include "base/tls_files.h"

namespace corrow {

struct EtcdOptions {
  std::string cluster_id;
  NodeId self = 0;
  std::vector<NodeId> founders;  // The nodes that vote when the cluster is first made.
  // The nodes that the configuration lists now. Only they may vote: a cold start must find them without the
  // catalog. If it is not given, they are those that the directory has at the start.
  std::function<std::vector<NodeAddress>()> listed_nodes;
  // Those that have been removed, as this node last knew. A start does not count their machines.
  std::function<std::set<NodeId>()> retired_nodes = [] { return std::set<NodeId>(); };
  bool has_served = false;       // The node's other files show that it has worked under a catalog.
  std::string directory;         // For this node's member, if it runs one; made if absent.
  std::string generation_file;   // Outside `directory`; see generations.h. If empty, there is none.
  std::string program = "etcd";  // Restoring and defragmenting run this name with "ctl" added.
  uint32_t series = 0;           // See version.h.
  unsigned cores = 1;            // Of the node.
  TlsFiles tls;
  std::string revoked;  // A file that lists the certificates which the member refuses, if there is one.
  std::string listen;   // The IP address that the member binds; if empty, the node's host.
  // Called once, on any thread, if commits that this node may have seen are no longer the catalog's. From
  // then on every call fails, and the node must start afresh.
  std::function<void()> outdated = [] {};
  bool resume = false;  // This process has just stopped its member, so the disk is current. Start it again.
  Duration election_timeout = 500ms;
  Duration history = 2min;             // etcd keeps once to twice this much.
  Duration comparison_period = 10min;  // For the members' databases, at most.
  int64_t quota_bytes = int64_t{8} << 30;
};

}  // namespace corrow
