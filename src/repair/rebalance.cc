#include "repair/rebalance.h"

#include <algorithm>

namespace corrow::cluster {
namespace {

// A node takes sealed volumes while it has less than this part of the mean. Moving an open one seals it and
// sends its writer elsewhere, so that takes a wider gap.
constexpr double kShortOfSealed = 0.85;
constexpr double kShortOfOpen = 0.6;

std::vector<Job> moves_in(const Roster& roster, const Balance& balance, const VolumeWalk& volumes,
                          NodeId self, Tier tier) {
  auto loads = balance.loads[tier];
  // How full a node would be with `more` bytes.
  const auto fill = [&](NodeId node, double more) {
    return (loads[node] + more) / roster.weight(node, tier);
  };
  double weight = 0;
  for (const NodeId node : loads | std::views::keys) weight += roster.weight(node, tier);
  const double mean = std::ranges::fold_left(loads | std::views::values, 0.0, std::plus()) / weight;
  const double own = fill(self, 0);
  std::vector<Job> moves;
  if (own >= mean * kShortOfSealed) return moves;
  volumes([&](uint64_t id, const VolumePtr& volume) {
    if (tier_of(id) != tier || own >= mean * (volume->sealed() ? kShortOfSealed : kShortOfOpen) ||
        volume->slot_bytes() == 0 || slot_of(*volume, self) || is_unsettled(roster, *volume)) {
      return;
    }
    const double margin = 0.75 * volume->slot_bytes();
    for (int slot = 0; slot < volume->slots_size(); ++slot) {
      const NodeId holder = volume->slots(slot).node();
      if (fill(holder, 0) > mean && fill(holder, -margin) >= fill(self, margin) &&
          roster.crowding(*volume, slot, self) <= roster.crowding(*volume, slot, holder)) {
        moves.push_back({Job::kRebalance, id, slot, holder});
      }
    }
  });
  return moves;
}

}  // namespace

Balance weigh(const Roster& roster, const VolumeWalk& volumes) {
  Balance balance;
  for (const auto& [node, state] : roster.nodes) {
    if (state.takes_data()) balance.loads[kIndex][node] = balance.loads[kRaw][node] = 0;
  }
  volumes([&](uint64_t id, const VolumePtr& volume) {
    ++balance.volumes;
    balance.bytes += volume->slot_bytes();
    auto& loads = balance.loads[tier_of(id)];
    for (const Slot& slot : volume->slots()) {
      const auto load = loads.find(has_able_heir(roster, slot) ? slot.heir() : slot.node());
      if (load != loads.end()) load->second += volume->slot_bytes();
    }
  });
  return balance;
}

std::optional<Job> choose_rebalance(const Roster& roster, const Balance& balance, const VolumeWalk& volumes,
                                    NodeId self) {
  if (!roster[self].takes_data()) return std::nullopt;
  for (const Tier tier : {kIndex, kRaw}) {
    // At random, so that several new nodes don't all take from the same one.
    const std::vector<Job> moves = moves_in(roster, balance, volumes, self, tier);
    if (!moves.empty()) return moves[random_id() % moves.size()];
  }
  return std::nullopt;
}

}  // namespace corrow::cluster
