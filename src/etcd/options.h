#pragma once

#include "base/directory.h"

namespace corrow {

struct EtcdOptions {
  std::string cluster_id;
  NodeId self = 0;
  std::vector<NodeId> founders;  // The nodes that vote when the cluster is first made.
  std::string directory;         // For this node's member, if it runs one; made if absent.
  std::string program = "etcd";  // Restoring a backup also runs this name with "ctl" added.
  TlsFiles tls;
  std::string listen;  // The IP address that the member binds; if empty, the node's host.
  Duration election_timeout = 500ms;
};

}  // namespace corrow
