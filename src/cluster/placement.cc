#include "cluster/placement.h"

#include <algorithm>

namespace corrow::cluster {
namespace {

// SplitMix64's finalizer. std::hash would not do: nodes built differently must agree.
uint64_t mix(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

std::vector<NodeId> Dealer::deal(const Roster& roster, std::vector<NodeId> candidates, size_t count) {
  std::ranges::shuffle(candidates, random_);
  // A node that is new or was away goes first, but does not make up for all the turns that it missed.
  for (const NodeId node : candidates) turns_[node] = std::max(turns_[node] + 1, most_turns_) - 1;

  std::vector<NodeId> hand;
  std::map<std::string_view, int> in_rack;
  while (hand.size() < count) {
    const auto best = std::ranges::min_element(candidates, {}, [&](NodeId node) {
      return std::tuple(in_rack[roster[node].rack], turns_[node], std::ranges::contains(last_hand_, node));
    });
    hand.push_back(*best);
    most_turns_ = std::max(most_turns_, ++turns_[*best]);
    if (!roster[*best].rack.empty()) ++in_rack[roster[*best].rack];
    candidates.erase(best);
  }
  std::ranges::shuffle(hand, random_);
  return last_hand_ = std::move(hand);
}

std::vector<NodeId> successors(const Roster& roster, uint64_t id, const Volume& volume, int slot) {
  std::vector<std::tuple<int, uint64_t, NodeId>> ranked;
  for (const auto& [node, state] : roster.nodes) {
    if (state.takes_data() && !slot_of(volume, node) && !slot_inherited_by(volume, node)) {
      ranked.emplace_back(roster.rack_mates(volume, slot, node), mix(id ^ mix(node)), node);
    }
  }
  std::ranges::sort(ranked);
  return ranked | std::views::elements<2> | std::ranges::to<std::vector>();
}

}  // namespace corrow::cluster
