#include "volumes/placement.h"

#include <algorithm>

#include "base/mix.h"

namespace corrow::cluster {
namespace {

// Bounds the work of a deal in which every node must take part.
constexpr double kLeastShare = 1.0 / 64;

}  // namespace

Code code_for(const Roster& roster, const StorageOptions& options) {
  const Code code{options.raw_data_fragments, options.raw_parity_fragments};
  return code.data > 1 && roster.machines.count(roster.staying()) >= code.width() + 2 ? code : Code();
}

void Seats::add(std::span<const NodeId> holders) {
  for (const NodeId node : holders) ++slots[node];
}

std::vector<NodeId> Dealer::deal(const Roster& roster, std::vector<NodeId> candidates, size_t count,
                                 size_t leading, Seats taken, std::optional<NodeId> own) {
  // The emptier half are all alike, or writers that deal at the same moment would all pick the emptiest.
  const auto middle = candidates.begin() + std::ssize(candidates) / 2;
  std::ranges::nth_element(candidates, middle, {}, [&](NodeId node) { return taken.slots[node]; });
  const size_t usual = taken.slots[*middle];
  std::ranges::shuffle(candidates, random_);
  // A node that is new or was away goes first, but does not make up for all the turns that it missed.
  for (const NodeId node : candidates) turns_[node] = std::max(turns_[node] + 1, most_turns_) - 1;

  double largest = 0;
  for (const NodeId node : candidates) largest = std::max(largest, roster.weight(node, tier_));
  const auto passes = [&](NodeId node) {
    return !std::bernoulli_distribution(std::max(roster.weight(node, tier_) / largest, kLeastShare))(random_);
  };

  std::vector<NodeId> hand;
  std::vector<NodeId> machines;
  std::map<std::string_view, int> in_rack;
  while (hand.size() < count) {
    const auto best = std::ranges::min_element(candidates, {}, [&](NodeId node) {
      return std::tuple(node != own, std::ranges::count(machines, roster.machines.of(node)),
                        in_rack[roster[node].rack], std::max(taken.slots[node], usual), turns_[node],
                        std::ranges::contains(last_hand_, node));
    });
    if (passes(*best)) {
      ++turns_[*best];
      continue;
    }
    hand.push_back(*best);
    machines.push_back(roster.machines.of(*best));
    most_turns_ = std::max(most_turns_, ++turns_[*best]);
    if (!roster[*best].rack.empty()) ++in_rack[roster[*best].rack];
    candidates.erase(best);
  }
  std::ranges::shuffle(hand, random_);
  std::ranges::stable_sort(hand, {}, [&](NodeId node) { return -leads_owed_[node]; });
  for (const NodeId node : hand) leads_owed_[node] += static_cast<int64_t>(leading);
  for (const NodeId node : std::span(hand).first(leading)) leads_owed_[node] -= std::ssize(hand);
  std::ranges::shuffle(std::span(hand).subspan(leading), random_);
  return last_hand_ = std::move(hand);
}

bool can_inherit(const Roster& roster, const Volume& volume, NodeId node) {
  return roster[node].takes_data() && !slot_of(volume, node) && !slot_inherited_by(volume, node);
}

std::optional<Precedence> precedence(const Roster& roster, uint64_t id, const Volume& volume, int slot,
                                     NodeId node, size_t most) {
  if (!can_inherit(roster, volume, node)) return std::nullopt;
  const auto draw = [id](NodeId of) { return mix(id ^ mix(of)); };
  const std::pair own(roster.crowding(volume, slot, node), draw(node));
  Precedence found;
  for (const NodeId other : roster.nodes | std::views::keys) {
    if ((own.first == Crowding() && draw(other) >= own.second) || !can_inherit(roster, volume, other))
      continue;
    const std::pair theirs(roster.crowding(volume, slot, other), draw(other));
    if (theirs >= own) continue;
    found.crowds |= theirs.first < own.first;
    if (++found.behind == most) return std::nullopt;
  }
  return found;
}

}  // namespace corrow::cluster
