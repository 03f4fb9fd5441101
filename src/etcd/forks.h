#pragma once

#include <set>

#include "base/json.h"
#include "etcd/quorum.h"

// After `declare-lost` the catalog goes on from the end of the furthest log that is left, and uses the terms
// and indexes beyond it again. Each member that runs from then on is told of that fork.
namespace corrow::etcd {

using LogEnd = std::pair<uint64_t, uint64_t>;  // A term and an index.
struct Fork {
  uint32_t number = 0;  // Higher for a later declaration, though it may go on from an earlier end.
  LogEnd end;
  uint64_t follows = 0;  // The declaration that the log had until then.
  auto operator<=>(const Fork&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fork, number, end, follows)

LogEnd end_of(const Log& log);
std::set<Fork> from_message(const Forks& forks);
Forks to_message(const std::set<Fork>& forks);

// Those that this member's log has got beyond. Until one has, a declaration has had no effect.
std::set<Fork> forks_taken(const Report& report);
Fork last_fork(const Report& report);

// Whether the log of `other` got beyond a fork that `taker` took, without being told of it.
bool was_given_up(const Report& other, const Report& taker);
// The same, unless `other` has taken a later fork itself, or a restore lies between them.
bool is_overtaken(const Report& other, const Report& taker);
// Whether `node` has served in a history that overtook that of `leader` and its `seats`. It then keeps apart
// from them, since they would delete what it has stored.
bool keeps_apart(const Report& node, const Report& leader, const std::vector<Seat>& seats);
constexpr std::string_view kApart =
    "voters that were declared lost run the catalog without the others, so this node keeps apart with what "
    "was written since; stop all nodes, and start those that were not declared lost first";

}  // namespace corrow::etcd
