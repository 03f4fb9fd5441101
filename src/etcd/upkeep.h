#pragma once

#include <set>

#include "base/transport.h"
#include "etcd/client.h"
#include "etcd/quorum.h"

// Care of the members' databases. `following` has the reports of the members that follow the leader.
namespace corrow::etcd {

// Generously: how long the member takes to go through its database.
Duration time_to_read(const Report& report);

// Its database has nearly reached the quota.
bool is_full(const Report& report, int64_t quota);
// Its database is mostly free space.
bool is_bloated(const Report& report);

// The member is stopped meanwhile. Throws kRetry.
void defragment(Transport& transport, NodeId node, const Report& report);
// Once a database has reached its quota, etcd takes no commit until this is called, however much is freed.
void lift_alarms(Link& leader);

// Members, by id.
struct Comparison {
  std::set<uint64_t> checked;   // Against a majority of those that answered.
  std::set<uint64_t> diverged;  // Their keys differ from those that a majority agrees on.
};
// etcd never notices by itself that a database has rotted.
Comparison compare_hashes(Client& client, const Reports& following);

}  // namespace corrow::etcd
