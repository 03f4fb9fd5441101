#include "volumes/roster.h"

#include <algorithm>
#include <random>

namespace corrow::cluster {

const NodeState& Roster::operator[](NodeId node) const {
  static const NodeState kUnknown;
  const auto found = nodes.find(node);
  return found == nodes.end() ? kUnknown : found->second;
}

std::vector<NodeId> Roster::staying() const {
  const auto stays = [](const auto& node) { return !node.second.draining; };
  return {std::from_range, nodes | std::views::filter(stays) | std::views::keys};
}

std::vector<NodeId> Roster::others_up(NodeId self) const {
  const auto is_other = [self](const auto& node) { return node.first != self && node.second.up; };
  std::vector<NodeId> others(std::from_range, nodes | std::views::filter(is_other) | std::views::keys);
  std::ranges::shuffle(others, std::mt19937_64(random_id()));
  return others;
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

bool Roster::has_remains(const Volume& volume, const Slot& slot) const {
  return !is_empty(volume.written_off()) && (*this)[slot.node()].up &&
         !is_empty(volume.written_off() - slot.missing());
}

int Roster::tolerance(const Volume& volume) const {
  std::vector<NodeId> whole;
  for (const Slot& slot : volume.slots()) {
    if (is_whole(volume, slot)) whole.push_back(slot.node());
  }
  return machines.to_spare(std::move(whole), volume.data_fragments());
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

Crowding Roster::crowding(const Volume& volume, int slot, NodeId node) const {
  const std::string& rack = (*this)[node].rack;
  Crowding found;
  for (const auto& [index, other] : std::views::enumerate(volume.slots())) {
    if (index == slot) continue;
    const NodeId mate = other.has_heir() ? other.heir() : other.node();
    found.on_machine += machines.of(mate) == machines.of(node);
    found.in_rack += !rack.empty() && (*this)[mate].rack == rack;
  }
  return found;
}

}  // namespace corrow::cluster
