#pragma once

#include <set>

#include "etcd/client.h"
#include "etcd/quorum.h"

// Care of the members' databases. `following` has the reports of the members that follow the leader.
namespace corrow::etcd {

// Generously: how long the member takes to go through its database.
Duration time_to_read(const Report& report);

// A node whose database has nearly reached the quota, if there is one.
std::optional<NodeId> find_full(const Reports& following, int64_t quota);
// A node whose database is mostly free space, if there is one.
std::optional<NodeId> find_bloated(const Reports& following);

// The member serves nothing meanwhile.
void defragment(Link& member, const Report& report);
// Once a database has reached its quota, etcd takes no commit until this is called, however much is freed.
void lift_alarms(Link& leader);

// Members, by id.
struct Comparison {
  std::set<uint64_t> answered;
  std::set<uint64_t> diverged;  // Their keys differ from those that a majority agrees on.
};
// etcd never notices by itself that a database has rotted.
Comparison compare_hashes(Client& client, const Reports& following);

}  // namespace corrow::etcd
