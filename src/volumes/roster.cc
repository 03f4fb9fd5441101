#include "volumes/roster.h"

#include <algorithm>

namespace corrow::cluster {

const NodeState& Roster::operator[](NodeId node) const {
  static const NodeState kUnknown;
  const auto found = nodes.find(node);
  return found == nodes.end() ? kUnknown : found->second;
}

size_t Roster::staying() const {
  return std::ranges::count(nodes | std::views::values, false, &NodeState::draining);
}

double Roster::weight(NodeId node, Tier tier) const {
  if (tier == kIndex) return 1;
  if (const uint64_t own = (*this)[node].raw_capacity) return own;
  // Release 0.3.0 gives no capacity.
  uint64_t largest = 1;
  for (const NodeState& state : nodes | std::views::values) largest = std::max(largest, state.raw_capacity);
  return largest;
}

bool Roster::is_whole(const Volume& volume, const Slot& slot) const {
  return (*this)[slot.node()].up && is_empty(missing_objects(volume, slot));
}

bool Roster::is_whole(const Volume& volume) const {
  return !has_live_objects(volume) ||
         std::ranges::all_of(volume.slots(), [&](const Slot& slot) { return is_whole(volume, slot); });
}

int Roster::tolerance(const Volume& volume) const {
  const auto whole =
      std::ranges::count_if(volume.slots(), [&](const Slot& slot) { return is_whole(volume, slot); });
  return static_cast<int>(whole) - static_cast<int>(volume.data_fragments());
}

NumberSet Roster::stranded(const Volume& volume) const {
  // At i: the objects that at least i of the slots so far have in reach.
  std::vector<NumberSet> held(volume.data_fragments() + 1);
  held[0] = live_objects(volume);
  for (const Slot& each : volume.slots()) {
    if (!(*this)[each.node()].up) continue;
    for (size_t i = held.size() - 1; i > 0; --i) held[i] = held[i] | (held[i - 1] - each.missing());
  }
  return held.front() - held.back();
}

NumberSet Roster::stranded(const Volume& volume, const Slot& slot) const {
  return (*this)[slot.node()].up ? stranded(volume) & slot.missing() : stranded(volume);
}

int Roster::rack_mates(const Volume& volume, int slot, NodeId node) const {
  const std::string& rack = (*this)[node].rack;
  int mates = 0;
  for (int i = 0; i < volume.slots_size() && !rack.empty(); ++i) {
    const Slot& other = volume.slots(i);
    mates += i != slot && (*this)[other.has_heir() ? other.heir() : other.node()].rack == rack;
  }
  return mates;
}

}  // namespace corrow::cluster
