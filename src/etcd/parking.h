#pragma once

#include "base/transport.h"
#include "etcd/client.h"

// A new member of etcd 3.4 gives up unless it can resolve the name of every other, dead ones too. A dead
// voter can't always be dropped first. So while a learner starts, such a voter is parked at an address with
// no name.
namespace corrow::etcd {

// Lets the leader's node ask which names this node can't resolve.
void serve_name_checks(Transport& transport, const Directory& directory);

// Those of `seats` whose names `joiner` does not resolve in time.
std::vector<Seat> unresolved_by(NodeId joiner, const std::vector<Seat>& seats, Transport& transport);

// Gives the seat's member the address that `seat.parked()` says. Throws kRetry.
void set_address(Link& leader, const Seat& seat, const Directory& directory);

}  // namespace corrow::etcd
