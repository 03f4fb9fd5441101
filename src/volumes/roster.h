#pragma once

#include <unordered_map>

#include "membership/machines.h"
#include "membership/node_state.h"
#include "volumes/volume.h"

namespace corrow::cluster {

// How many other slots of a volume would be lost together with one. Less is better.
struct Crowding {
  int on_machine = 0;
  int in_rack = 0;
  auto operator<=>(const Crowding&) const = default;
};

// All nodes at one moment.
struct Roster {
  std::unordered_map<NodeId, NodeState> nodes;
  Machines machines;

  // A node that is not listed is down.
  const NodeState& operator[](NodeId node) const;
  // Up or down, but not draining.
  std::vector<NodeId> staying() const;
  // In random order, so that not all ask the same.
  std::vector<NodeId> others_up(NodeId self) const;
  // In proportion to the share of a tier that the node should hold. Raw records follow capacity. The index is
  // small, and its holders do the searching, so all get the same.
  double weight(NodeId node, Tier tier) const;

  // The slot's node is up and has every live object.
  bool is_whole(const Volume& volume, const Slot& slot) const;
  // Every slot is, or there is no live object.
  bool is_whole(const Volume& volume) const;
  // The slot's node is up, and has some of what is left of written-off objects. An undo may need that.
  bool has_remains(const Volume& volume, const Slot& slot) const;
  // How many more machines the volume can lose. Negative if some of it may be out of reach.
  int tolerance(const Volume& volume) const;
  // The live objects of which the nodes that are up have too few fragments.
  NumberSet stranded(const Volume& volume) const;
  // The live objects of which the nodes that are up can neither copy nor rebuild the fragment in `slot`.
  NumberSet stranded(const Volume& volume, const Slot& slot) const;
  // Of `slot`, if it were on `node`.
  Crowding crowding(const Volume& volume, int slot, NodeId node) const;
};

}  // namespace corrow::cluster
