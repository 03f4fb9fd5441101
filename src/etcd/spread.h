#pragma once

#include "base/directory.h"
#include "etcd/quorum.h"

// How the catalog's seats lie on machines and racks.
namespace corrow::etcd {

// The other seats that fail together with a node. Machines matter most.
struct Crowding {
  int on_machine = 0;
  int in_rack = 0;
  auto operator<=>(const Crowding&) const = default;
};

Crowding crowding_of(NodeId node, const std::vector<Seat>& seats, const Directory& directory);

// Whether the seats would be better spread if this node got one, and the most crowded then left.
bool would_spread(NodeId node, std::vector<Seat> seats, const Directory& directory);

}  // namespace corrow::etcd
