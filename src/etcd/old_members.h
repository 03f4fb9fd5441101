#pragma once

#include <vector>

#include "base/transport.h"
#include "etcd_supervisor.pb.h"

namespace corrow::etcd {

// Stops the members that nodes of release 0.3.0 or earlier still run in `seats`, which must be those of a
// catalog that later nodes have started. Such a node reaches the catalog through no other member. And if its
// member led, no seat could change hands, since its node hears nobody.
void stop_old_members(Transport& transport, const std::vector<Seat>& seats);

}  // namespace corrow::etcd
