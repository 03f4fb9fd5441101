#pragma once

#include "etcd/client.h"
#include "etcd/orders.h"
#include "etcd/quorum.h"

// Care of the members' databases.
namespace corrow::etcd {

// Generously: how long a member takes to go through a database of this size.
Duration time_to_read(int64_t bytes);

// Its database has nearly reached the quota.
bool is_full(const Report& report, int64_t quota);
// Its database is mostly free space.
bool is_bloated(const Report& report);

// The member is stopped meanwhile. Throws kRetry.
void defragment(const Supervisors& supervisors, NodeId node, const Report& report);
// Once a database has reached its quota, etcd takes no commit until this is called, however much is freed.
void lift_alarms(Link& leader);

}  // namespace corrow::etcd
