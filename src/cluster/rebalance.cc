#include "cluster/rebalance.h"

#include <algorithm>

namespace corrow::cluster {
namespace {

// A node takes sealed volumes while it has less than this part of the mean. Moving an open one seals it and
// sends its writer elsewhere, so that takes a wider gap.
constexpr double kShortOfSealed = 0.85;
constexpr double kShortOfOpen = 0.6;

// Bytes, for each node that takes data, counting moves under way as made.
std::map<NodeId, double> loads_of(const Roster& roster, const VolumeList& volumes, Tier tier) {
  std::map<NodeId, double> loads;
  for (const auto& [node, state] : roster.nodes) {
    if (state.takes_data()) loads[node] = 0;
  }
  for (const auto& [id, volume] : volumes) {
    if (tier_of(id) != tier) continue;
    for (const Slot& slot : volume->slots()) {
      const auto load = loads.find(has_able_heir(roster, slot) ? slot.heir() : slot.node());
      if (load != loads.end()) load->second += volume->slot_bytes();
    }
  }
  return loads;
}

std::vector<Job> moves_in(const Roster& roster, const VolumeList& volumes, NodeId self, Tier tier) {
  std::map<NodeId, double> loads = loads_of(roster, volumes, tier);
  const double mean = std::ranges::fold_left(loads | std::views::values, 0.0, std::plus()) / loads.size();
  const double own = loads.at(self);
  std::vector<Job> moves;
  for (const auto& [id, volume] : volumes) {
    if (tier_of(id) != tier || own >= mean * (volume->sealed() ? kShortOfSealed : kShortOfOpen) ||
        volume->slot_bytes() == 0 || slot_of(*volume, self) || is_unsettled(roster, *volume)) {
      continue;
    }
    for (int slot = 0; slot < volume->slots_size(); ++slot) {
      const NodeId holder = volume->slots(slot).node();
      if (loads[holder] > mean && loads[holder] - own >= 1.5 * volume->slot_bytes() &&
          roster.rack_mates(*volume, slot, self) <= roster.rack_mates(*volume, slot, holder)) {
        moves.push_back({Job::kRebalance, id, slot, holder});
      }
    }
  }
  return moves;
}

}  // namespace

std::optional<Job> choose_rebalance(const Roster& roster, const VolumeList& volumes, NodeId self) {
  if (!roster[self].takes_data()) return std::nullopt;
  for (const Tier tier : {kIndex, kRaw}) {
    // At random, so that several new nodes don't all take from the same one.
    const std::vector<Job> moves = moves_in(roster, volumes, self, tier);
    if (!moves.empty()) return moves[random_id() % moves.size()];
  }
  return std::nullopt;
}

}  // namespace corrow::cluster
