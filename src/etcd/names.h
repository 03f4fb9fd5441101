#pragma once

#include <limits>

#include "base/directory.h"

// How Corrow's nodes appear in etcd's membership.
namespace corrow::etcd {

constexpr NodeId kUnknownNode = std::numeric_limits<NodeId>::max();

std::string url(const std::string& host, uint16_t port);
std::string peer_url(const Directory& directory, NodeId node);
// kUnknownNode if the directory has no node with this peer URL.
NodeId node_at(const Directory& directory, const std::string& peer_url);
std::string member_name(const std::string& cluster_id, NodeId node);

}  // namespace corrow::etcd
