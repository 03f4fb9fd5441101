#pragma once

#include <set>

#include "etcd/client.h"
#include "etcd/quorum.h"

// Care of the members' databases. `following` has the reports of the members that follow the leader.
namespace corrow::etcd {

// A node whose database is mostly free space, if there is one.
std::optional<NodeId> find_bloated(const Reports& following);

// The member serves nothing meanwhile.
void defragment(Link& member, const Report& report);

// Members, by id.
struct Comparison {
  std::set<uint64_t> answered;
  std::set<uint64_t> diverged;  // Their keys differ from those that a majority agrees on.
};
// etcd never notices by itself that a database has rotted.
Comparison compare_hashes(Client& client, const Reports& following);

}  // namespace corrow::etcd
