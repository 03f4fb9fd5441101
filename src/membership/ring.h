#pragma once

#include <unordered_map>

#include "membership/node_state.h"

namespace corrow::cluster {

// One life of a node.
struct Process {
  NodeId node;
  uint64_t incarnation;
  auto operator<=>(const Process&) const = default;
};

// The processes that are up, in an order that all nodes share. Each rack is spread evenly round it, and a
// node that goes down or comes up moves no other.
class Ring {
 public:
  Ring() = default;
  explicit Ring(const std::unordered_map<NodeId, NodeState>& nodes);

  const std::vector<Process>& all() const { return order_; }
  // Its index in all(); nullopt unless it is up.
  std::optional<size_t> place_of(Process process) const;

 private:
  std::vector<Process> order_;
  std::map<Process, size_t> places_;
};

}  // namespace corrow::cluster
