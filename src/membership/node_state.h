#pragma once

#include "base/directory.h"
#include "catalog/catalog.h"
#include "cluster.pb.h"

namespace corrow::cluster {

inline constexpr std::string_view kMemberPrefix = "member/";
inline constexpr std::string_view kAlivePrefix = "alive/";
inline std::string member_key(NodeId node) { return std::format("{}{}", kMemberPrefix, node); }
inline std::string alive_key(NodeId node) { return std::format("{}{}", kAlivePrefix, node); }

// A record with nothing but the address.
Member member_at(const NodeAddress& address);
Heartbeat heartbeat_of(uint64_t incarnation);

// A node as the catalog shows it.
struct NodeState {
  std::string rack;
  uint64_t incarnation = 0;
  std::string disk_trouble;  // Why it is unwritable.
  bool up = false;           // Its present incarnation has checked its disk, and answers.
  bool unwritable = false;
  bool draining = false;
  bool has_silent_disk = false;  // Any of its slots may be out of reach.
  uint64_t raw_capacity = 0;     // 0 if it has not said.
  unsigned cores = 0;            // Likewise.
  Clock::time_point down_since;  // As this node saw it.

  bool takes_data() const { return up && !unwritable && !draining; }
};

// Either record may be null.
NodeState state_of(const Member* member, const Heartbeat* heartbeat);
// Makes the transaction depend on the answer.
NodeState state_of(Transaction& transaction, NodeId node);

// False once another process has taken its place, or the node has been retired.
bool holds_node(const CatalogView& view, NodeId node, uint64_t incarnation);

}  // namespace corrow::cluster
