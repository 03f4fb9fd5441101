#pragma once

#include <set>

#include "etcd/client.h"

namespace corrow::etcd {

// Members, by id. One that could not be compared is in neither.
struct Comparison {
  std::set<uint64_t> sound;     // A majority of those that were asked, and never one alone, hold the same.
  std::set<uint64_t> diverged;  // They hold something else, or are at another revision.
  bool disputed = false;        // Some differ, whether or not it is known who is right.
};

// Asks the members on `voters`, whose databases have about `bytes`. etcd never notices rot by itself.
Comparison compare_databases(Client& client, const std::set<NodeId>& voters, int64_t bytes);

}  // namespace corrow::etcd
