#include "etcd/names.h"

#include "base/error.h"
#include "base/text.h"

namespace corrow::etcd {
namespace {

constexpr std::string_view kDeclaration = "unixs://declaration-";

}  // namespace

std::string url(const std::string& host, uint16_t port) { return "https://" + host_and_port(host, port); }

std::string address_in(const std::string& url) { return url.substr(url.rfind('/') + 1); }

std::string peer_url(const Directory& directory, NodeId node) {
  auto address = directory.find(node);
  if (!address) fail(Fault::kRetry, "a member of the catalog is missing from this node's list of nodes");
  return url(address->host, address->etcd_peer_port);
}

std::string parking_url(NodeId node) { return std::format("unixs://parked-{}:0", node); }

std::string peer_url(const Directory& directory, const Seat& seat) {
  return seat.parked() ? parking_url(seat.node()) : peer_url(directory, seat.node());
}

std::string declaration_url(uint64_t declaration) {
  return std::format("{}{:x}:0", kDeclaration, declaration);
}

bool is_declaration_url(std::string_view url) { return url.starts_with(kDeclaration); }

uint64_t declaration_in(const std::string& url) {
  return std::stoull(url.substr(kDeclaration.size()), nullptr, 16);
}

NodeId node_at(const Directory& directory, const std::string& peer_url) {
  for (const NodeAddress& node : directory.all()) {
    if (url(node.host, node.etcd_peer_port) == peer_url || parking_url(node.id) == peer_url) return node.id;
  }
  return kUnknownNode;
}

std::string member_name(const std::string& cluster_id, NodeId node) {
  return std::format("{}-{}-levelled", cluster_id, node);
}

std::optional<NodeId> node_named(const std::string& cluster_id, const std::string& name) {
  if (name.size() <= cluster_id.size()) return std::nullopt;
  const auto node = leading_number<NodeId>(std::string_view(name).substr(cluster_id.size() + 1));
  return name == member_name(cluster_id, node) ? std::optional(node) : std::nullopt;
}

}  // namespace corrow::etcd
