#include "repair/repair_plan.h"

#include <algorithm>

#include "volumes/placement.h"

namespace corrow::cluster {
namespace {

// How long each choice of successor has before the next may step in.
constexpr Duration kTurn = 2s;
constexpr size_t kMostChoices = 8;
// The better placed are most likely just busy, and a slot in the wrong rack stays there.
constexpr Duration kWorseRackWait = 5min;
// A node that has lost slots of this size whole would be slow to refill them all by itself.
constexpr uint64_t kWorthSpreading = 64 << 20;
// When more than two nodes, and more than a tenth of all, go down together, they have most likely not failed:
// the catalog or the network has. Rebuilding their data would add to the trouble, so they get more time.
constexpr size_t kMostRealFailures = 2;
constexpr size_t kNodesForEachRealFailure = 10;
constexpr int kDelaysForACrowd = 15;

}  // namespace

bool has_able_heir(const Roster& roster, const Slot& slot) {
  return slot.has_heir() && roster[slot.heir()].takes_data();
}

bool is_unsettled(const Roster& roster, const Volume& volume) {
  return has_live_objects(volume) && std::ranges::any_of(volume.slots(), [&](const Slot& slot) {
           return !roster.is_whole(volume, slot) || is_leaving(roster, slot) || has_able_heir(roster, slot);
         });
}

// Nodes whose data is rebuilt, or whose time is up, are no part of a crowd. One that was due before the crowd
// formed is not held up by it.
std::set<NodeId> RepairPlanner::find_awaited(const Roster& roster, const VolumeList& unsettled,
                                             Clock::time_point now) const {
  std::set<std::pair<Clock::time_point, NodeId>> down;
  for (const auto& [id, volume] : unsettled) {
    for (const Slot& slot : volume->slots()) {
      const NodeState& holder = roster[slot.node()];
      if (!holder.up && now - holder.down_since < kDelaysForACrowd * delay_)
        down.emplace(holder.down_since, slot.node());
    }
  }
  const size_t credible = std::max(kMostRealFailures, roster.nodes.size() / kNodesForEachRealFailure);
  if (down.size() <= credible) return {};
  const Clock::time_point formed = std::next(down.begin(), credible)->first;
  std::erase_if(down, [&](const auto& node) { return formed - node.first >= delay_; });
  return {std::from_range, down | std::views::values};
}

bool RepairPlanner::needs_successor(const Roster& roster, const Volume& volume, const Slot& slot,
                                    Clock::time_point now) const {
  const NodeState& holder = roster[slot.node()];
  if (is_leaving(roster, slot)) return true;
  if (awaited_.contains(slot.node())) return false;
  if (!holder.up) return now - holder.down_since >= (roster.tolerance(volume) > 0 ? delay_ : delay_ / 4);
  if (roster.is_whole(volume, slot)) return false;
  return holder.unwritable ||
         (volume.slot_bytes() > kWorthSpreading && is_empty(live_objects(volume) - slot.missing()));
}

std::optional<Job> RepairPlanner::job_for(const Roster& roster, uint64_t id, const Volume& volume,
                                          Clock::time_point now) {
  if (const auto slot = slot_inherited_by(volume, self_)) {
    return Job{Job::kGiveUp, id, *slot, volume.slots(*slot).node()};
  }
  if (std::ranges::count_if(volume.slots(), [&](const Slot& slot) { return roster[slot.node()].up; }) <
      volume.data_fragments()) {
    return std::nullopt;  // There is nothing to rebuild from until a node comes back.
  }
  for (int i = 0; i < volume.slots_size(); ++i) {
    const Slot& slot = volume.slots(i);
    if (has_able_heir(roster, slot)) continue;
    const bool vacant = needs_successor(roster, volume, slot, now) &&
                        std::ranges::any_of(roster.nodes | std::views::keys,
                                            [&](NodeId node) { return can_inherit(roster, volume, node); });
    if (vacant && is_own_turn(roster, id, volume, i, now)) return Job{Job::kTakeOver, id, i, slot.node()};
    if (slot.node() != self_ || roster.is_whole(volume, slot)) continue;
    // A disk that is back may have all that the slot lacks, and be the only one that does.
    const bool is_back = is_empty(live_objects(volume) - slot.missing()) && is_here_(id);
    if (is_back || (!vacant && !roster[self_].unwritable)) {
      return Job{Job::kMend, id, i, self_};
    }
  }
  return std::nullopt;
}

bool RepairPlanner::is_own_turn(const Roster& roster, uint64_t id, const Volume& volume, int slot,
                                Clock::time_point now) {
  const auto own = precedence(roster, id, volume, slot, self_, kMostChoices);
  if (!own) return false;
  const auto before = vacant_before_.find({id, slot});
  const auto since = vacant_since_[{id, slot}] = before == vacant_before_.end() ? now : before->second;
  return now - since >= (own->worse_rack ? kWorseRackWait : kTurn * static_cast<int>(own->behind));
}

std::vector<Job> RepairPlanner::plan(const Roster& roster, const VolumeList& unsettled,
                                     Clock::time_point now) {
  awaited_ = find_awaited(roster, unsettled, now);
  vacant_before_ = std::exchange(vacant_since_, {});
  std::multimap<int, Job> by_tolerance;
  for (const auto& [id, volume] : unsettled) {
    if (const auto job = job_for(roster, id, *volume, now))
      by_tolerance.emplace(roster.tolerance(*volume), *job);
  }
  return {std::from_range, by_tolerance | std::views::values};
}

}  // namespace corrow::cluster
