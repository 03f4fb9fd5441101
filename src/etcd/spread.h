#pragma once

#include <map>
#include <span>

#include "base/directory.h"
#include "etcd/quorum.h"

// How many seats the catalog has, and how they lie on machines and racks.
namespace corrow::etcd {

// A commit is then on five disks, so one holder answers a cold start though two are absent and two are old.
// That still holds while a seat moves.
constexpr size_t kMostSeats = 9;
static_assert(!needs_absent(kMostSeats - 1, 2, 0, failures_tolerated(kMostSeats)));

// kMostSeats if the nodes that may vote have a machine for each. Otherwise as many as there were founders.
size_t seats_wanted(size_t founders, std::span<const NodeAddress> eligible);

// By node. One that is left out, or has 0, counts as having one.
using Cores = std::map<NodeId, unsigned>;

// What speaks against a seat on a node: the other seats that fail together with it, and then its size.
struct Crowding {
  int on_machine = 0;
  int in_rack = 0;
  int smallness = 0;  // How often its cores would have to double before it has some to spare.
  auto operator<=>(const Crowding&) const = default;
};

Crowding crowding_of(NodeId node, const std::vector<Seat>& seats, const Directory& directory,
                     const Cores& cores = {});

// Whether the seats would be better spread if this node got one, and the most crowded then left.
bool would_spread(NodeId node, std::vector<Seat> seats, const Directory& directory, const Cores& cores = {});

}  // namespace corrow::etcd
