#pragma once

#include <set>

#include "etcd/quorum.h"

// After `declare-lost` the catalog goes on from the end of the furthest log that is left, and uses the terms
// and indexes beyond it again. Each member that runs from then on is told of that fork.
namespace corrow::etcd {

using LogEnd = std::pair<uint64_t, uint64_t>;  // A term and an index.
// A later declaration has a higher number, though it may go on from an earlier end.
using Fork = std::pair<uint32_t, LogEnd>;

LogEnd end_of(const Log& log);
std::set<Fork> from_message(const Forks& forks);
Forks to_message(const std::set<Fork>& forks);

// Those that this member's log has got beyond. Until one has, a declaration has had no effect.
std::set<Fork> forks_taken(const Report& report);

// Whether the log of `other` got beyond a fork that `taker` took, without being told of it.
bool was_given_up(const Report& other, const Report& taker);

}  // namespace corrow::etcd
