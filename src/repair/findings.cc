#include "repair/findings.h"

#include <algorithm>
#include <ranges>

#include "volumes/pack.h"

namespace corrow::cluster {

NumberSet Findings::Volume::held_by(NodeId node, uint32_t fragment) const {
  NumberSet held;
  for (const Holding& holding : holdings) {
    if (holding.node == node && holding.fragment == fragment) held = held | holding.objects;
  }
  return held;
}

uint32_t Findings::Volume::fragments_seen() const {
  uint32_t count = 1;
  for (const Holding& holding : holdings) count = std::max(count, holding.fragment + 1);
  return count;
}

bool Findings::has(ObjectId object) const {
  if (recoded.contains(object.volume)) return contains(recoded.at(object.volume), object.number);
  const auto volume = volumes.find(object.volume);
  if (volume == volumes.end() || volume->second.data_fragments == 0) return false;
  std::set<uint32_t> fragments;
  for (const Holding& holding : volume->second.holdings) {
    if (contains(holding.objects, object.number)) fragments.insert(holding.fragment);
  }
  return fragments.size() >= volume->second.data_fragments;
}

std::set<NodeId> Findings::lacking() const {
  std::set<NodeId> nodes = with_new_disks;
  nodes.insert_range(absent);
  nodes.insert_range(unread | std::views::keys);
  return nodes;
}

size_t Findings::machines_lacking() const { return machines.count({std::from_range, lacking()}); }

size_t Findings::all_machines() const {
  std::vector<NodeId> nodes = present;
  nodes.append_range(absent);
  return machines.count(std::move(nodes));
}

bool Findings::is_complete() const {
  const size_t count = machines_lacking();
  return count == 0 || (count <= Code().parity && count < all_machines());
}

}  // namespace corrow::cluster
