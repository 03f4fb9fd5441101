#include "repair/rebalance.h"

#include <algorithm>

namespace corrow::cluster {
namespace {

// A node takes sealed volumes while it has less than this part of the mean. Moving an open one seals it and
// sends its writer elsewhere, so it takes a wider gap to begin on those.
constexpr double kShortOfSealed = 0.85;
constexpr double kShortOfOpen = 0.6;

// How full the nodes are for their sizes.
class Gauge {
 public:
  Gauge(const Roster& roster, Tier tier, const Balance::Loads& loads)
      : roster_(roster), tier_(tier), loads_(loads) {
    double weight = 0;
    for (const NodeId node : loads | std::views::keys) weight += roster.weight(node, tier);
    mean_ = std::ranges::fold_left(loads | std::views::values, 0.0, std::plus()) / weight;
  }

  bool is_below(NodeId node, double part_of_mean) const { return fill(node, 0) < mean_ * part_of_mean; }
  // The margin allows for sizes that are only roughly right.
  bool evens_out(NodeId from, NodeId to, uint64_t bytes) const {
    const double margin = 0.75 * bytes;
    return is_below(to, 1) && fill(from, 0) > mean_ && fill(from, -margin) >= fill(to, margin);
  }

 private:
  double fill(NodeId node, double more) const {
    return ((loads_.contains(node) ? loads_.at(node) : 0) + more) / roster_.weight(node, tier_);
  }

  const Roster& roster_;
  const Tier tier_;
  const Balance::Loads& loads_;
  double mean_;
};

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

std::optional<Job> Rebalancer::choose(const Roster& roster, const Balance& balance,
                                      const VolumeWalk& volumes) {
  if (!roster[self_].takes_data()) return std::nullopt;
  for (const Tier tier : {kIndex, kRaw}) {
    const Gauge all(roster, tier, balance.loads[tier]);
    is_catching_up_[tier] = all.is_below(self_, is_catching_up_[tier] ? 1 : kShortOfOpen);
    if (!is_catching_up_[tier] && !all.is_below(self_, kShortOfSealed)) continue;
    std::vector<Job> moves;
    volumes([&](uint64_t id, const VolumePtr& volume) {
      if (tier_of(id) != tier || (!is_catching_up_[tier] && !volume->sealed()) || volume->slot_bytes() == 0 ||
          slot_of(*volume, self_) || is_unsettled(roster, *volume)) {
        return;
      }
      for (int slot = 0; slot < volume->slots_size(); ++slot) {
        const NodeId holder = volume->slots(slot).node();
        if (all.evens_out(holder, self_, volume->slot_bytes()) &&
            roster.crowding(*volume, slot, self_) <= roster.crowding(*volume, slot, holder)) {
          moves.push_back({Job::kRebalance, id, slot, holder});
        }
      }
    });
    // At random, so that several new nodes don't all take from the same one.
    if (!moves.empty()) return moves[random_id() % moves.size()];
  }
  return std::nullopt;
}

}  // namespace corrow::cluster
