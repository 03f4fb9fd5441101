#pragma once

#include <limits>

#include "base/directory.h"
#include "etcd_supervisor.pb.h"

// How Corrow's nodes appear in etcd's membership.
namespace corrow::etcd {

constexpr NodeId kUnknownNode = std::numeric_limits<NodeId>::max();

std::string url(const std::string& host, uint16_t port);
// The host and port of such a URL.
std::string address_in(const std::string& url);
std::string peer_url(const Directory& directory, NodeId node);
// Where nothing listens, and which needs no resolving.
std::string parking_url(NodeId node);
std::string peer_url(const Directory& directory, const Seat& seat);
// A member advertises this beside its address for clients, so that they learn of a declaration of lost nodes
// before they use it.
std::string declaration_url(uint64_t declaration);
bool is_declaration_url(std::string_view url);
// The reverse of declaration_url().
uint64_t declaration_in(const std::string& url);
// It also advertises this if its node is a relay, as those of release 0.6.2 are not.
constexpr std::string_view kRelayUrl = "unixs://relay:0";
// kUnknownNode if the directory has no node with this peer URL.
NodeId node_at(const Directory& directory, const std::string& peer_url);
// A node talks only to members with the name that it expects.
std::string member_name(const std::string& cluster_id, NodeId node);
// The reverse of member_name().
std::optional<NodeId> node_named(const std::string& cluster_id, const std::string& name);

}  // namespace corrow::etcd
