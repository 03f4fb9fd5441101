#pragma once

#include <map>
#include <span>

#include "base/directory.h"

namespace corrow::cluster {

// Which nodes fail together. A machine is a host, and goes by the id of its first node. A cluster that lies
// on a single host is a trial, in which each node stands for a machine.
class Machines {
 public:
  Machines() = default;
  explicit Machines(std::span<const NodeAddress> nodes);

  NodeId of(NodeId node) const;
  // How many these nodes lie on.
  size_t count(std::vector<NodeId> nodes) const;
  // How many can fail, whichever they are, and leave `needed` of these nodes. Negative if they are too few.
  int to_spare(std::vector<NodeId> nodes, size_t needed) const;

 private:
  std::vector<size_t> shares(std::vector<NodeId> nodes) const;

  std::map<NodeId, NodeId> further_;  // The machine of each node that is not its first.
};

}  // namespace corrow::cluster
