#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <ranges>
#include <vector>

#include "base/types.h"

namespace corrow {

struct NodeAddress {
  NodeId id = 0;
  std::string host;
  std::string rack;  // Empty if not labelled.
  uint16_t client_port = 0;
  uint16_t peer_port = 0;
  uint16_t etcd_client_port = 0;
  uint16_t etcd_peer_port = 0;
  bool operator==(const NodeAddress&) const = default;
};

// Where the cluster's nodes listen: those in the configuration, and those that joined later.
// Safe to use from many threads.
class Directory {
 public:
  explicit Directory(const std::vector<NodeAddress>& nodes = {}) {
    for (const NodeAddress& node : nodes) add(node);
  }
  void add(const NodeAddress& node) {
    std::lock_guard lock(mutex_);
    nodes_[node.id] = node;
  }
  std::optional<NodeAddress> find(NodeId id) const {
    std::lock_guard lock(mutex_);
    auto found = nodes_.find(id);
    return found == nodes_.end() ? std::nullopt : std::optional(found->second);
  }
  // In order of id.
  std::vector<NodeAddress> all() const {
    std::lock_guard lock(mutex_);
    return nodes_ | std::views::values | std::ranges::to<std::vector>();
  }

 private:
  mutable std::mutex mutex_;
  std::map<NodeId, NodeAddress> nodes_;
};

}  // namespace corrow
