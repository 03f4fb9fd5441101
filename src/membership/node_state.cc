#include "membership/node_state.h"

#include <algorithm>

namespace corrow::cluster {

NodeState state_of(const Member* member, const Heartbeat* heartbeat) {
  if (!member) return {};
  return {.rack = member->rack(),
          .incarnation = member->incarnation(),
          .disk_trouble = member->disk_trouble(),
          .up = heartbeat && heartbeat->incarnation() == member->incarnation() && member->level() > 0,
          .unwritable = member->unwritable(),
          .draining = member->draining(),
          .has_silent_disk = std::ranges::contains(member->disks(), "silent", &Disk::state),
          .raw_capacity = member->raw_capacity()};
}

NodeState state_of(Transaction& transaction, NodeId node) {
  return state_of(transaction.get<Member>(member_key(node)).get(),
                  transaction.get<Heartbeat>(alive_key(node)).get());
}

}  // namespace corrow::cluster
