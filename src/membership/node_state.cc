#include "membership/node_state.h"

#include <algorithm>

#include "catalog/node_keys.h"

namespace corrow::cluster {

Member member_at(const NodeAddress& address) {
  Member member;
  member.set_host(address.host);
  member.set_rack(address.rack);
  member.set_client_port(address.client_port);
  member.set_peer_port(address.peer_port);
  member.set_etcd_client_port(address.etcd_client_port);
  member.set_etcd_peer_port(address.etcd_peer_port);
  return member;
}

Heartbeat heartbeat_of(uint64_t incarnation) {
  Heartbeat heartbeat;
  heartbeat.set_incarnation(incarnation);
  return heartbeat;
}

NodeState state_of(const Member* member, const Heartbeat* heartbeat) {
  if (!member) return {};
  return {.rack = member->rack(),
          .incarnation = member->incarnation(),
          .disk_trouble = member->disk_trouble(),
          .up = heartbeat && heartbeat->incarnation() == member->incarnation() && member->level() > 0,
          .unwritable = member->unwritable(),
          .draining = member->draining(),
          .has_silent_disk = std::ranges::contains(member->disks(), "silent", &Disk::state),
          .raw_capacity = member->raw_capacity(),
          .cores = member->cores()};
}

NodeState state_of(Transaction& transaction, NodeId node) {
  return state_of(transaction.get<Member>(member_key(node)).get(),
                  transaction.get<Heartbeat>(alive_key(node)).get());
}

bool holds_node(const CatalogView& view, NodeId node, uint64_t incarnation) {
  const auto member = view.get<Member>(member_key(node));
  return member && member->incarnation() == incarnation && !is_retired(view, node);
}

}  // namespace corrow::cluster
