#pragma once

#include <unordered_map>

#include "base/directory.h"
#include "cluster/volume.h"

namespace corrow::cluster {

inline constexpr std::string_view kMemberPrefix = "member/";
inline constexpr std::string_view kAlivePrefix = "alive/";
inline std::string member_key(NodeId node) { return std::format("{}{}", kMemberPrefix, node); }
inline std::string alive_key(NodeId node) { return std::format("{}{}", kAlivePrefix, node); }

// A node as the catalog shows it.
struct NodeState {
  std::string rack;
  uint64_t incarnation = 0;
  std::string disk_trouble;  // Why it is unwritable.
  bool up = false;           // Its present incarnation has checked its disk, and has a heartbeat.
  bool unwritable = false;
  bool draining = false;
  Clock::time_point down_since;  // As this node saw it.

  bool takes_data() const { return up && !unwritable && !draining; }
};

// Either record may be null.
NodeState state_of(const Member* member, const Heartbeat* heartbeat);
// Makes the transaction depend on the answer.
NodeState state_of(Transaction& transaction, NodeId node);

// All nodes at one moment.
struct Roster {
  std::unordered_map<NodeId, NodeState> nodes;

  // A node that is not listed is down.
  const NodeState& operator[](NodeId node) const;
  // Up or down, but not draining.
  size_t staying() const;

  // The slot's node is up and has every live object.
  bool is_whole(const Volume& volume, const Slot& slot) const;
  // Every slot is, or there is no live object.
  bool is_whole(const Volume& volume) const;
  // How many more machines the volume can lose. Negative if some of it may be out of reach.
  int tolerance(const Volume& volume) const;
  // The live objects of which the nodes that are up have too few fragments.
  NumberSet stranded(const Volume& volume) const;
  // The live objects of which the nodes that are up can neither copy nor rebuild the fragment in `slot`.
  NumberSet stranded(const Volume& volume, const Slot& slot) const;
  // How many of the volume's slots, other than `slot`, lie in the rack of `node`.
  int rack_mates(const Volume& volume, int slot, NodeId node) const;
};

}  // namespace corrow::cluster
