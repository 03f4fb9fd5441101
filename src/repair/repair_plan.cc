#include "repair/repair_plan.h"

#include <algorithm>

#include "volumes/placement.h"

namespace corrow::cluster {
namespace {

// How long each choice of successor has before the next may step in.
constexpr Duration kTurn = 2s;
// The better placed are most likely just busy, and a slot in the wrong rack must be moved again.
constexpr Duration kWaitBeforeCrowding = 5min;
// A node that has lost slots of this size whole would be slow to refill them all by itself.
constexpr uint64_t kWorthSpreading = 64 << 20;
// After this a holder mends its slot, though it should have a successor. The others may have no room.
constexpr Duration kHoldersWait = 2 * kTurn;
// When more than two nodes, and more than a tenth of all, go down together, they have most likely not failed:
// the catalog or the network has. Rebuilding their data would add to the trouble, so they get more time.
constexpr size_t kMostRealFailures = 2;
constexpr size_t kNodesForEachRealFailure = 10;
constexpr int kDelaysForACrowd = 15;

using Failures = std::set<std::pair<Clock::time_point, NodeId>>;

// Empty if they are no crowd. A node that was due before the crowd formed is not held up by it.
std::set<NodeId> crowd_in(const Roster& roster, Failures down, Duration delay) {
  const size_t credible = std::max(kMostRealFailures, roster.nodes.size() / kNodesForEachRealFailure);
  if (down.size() <= credible) return {};
  const Clock::time_point formed = std::next(down.begin(), credible)->first;
  std::erase_if(down, [&](const auto& node) { return formed - node.first >= delay; });
  return {std::from_range, down | std::views::values};
}

bool needs_seal(const Roster& roster, const Volume& volume) {
  return !volume.sealed() && !has_live_objects(volume) &&
         std::ranges::any_of(volume.slots(), [&](const Slot& slot) {
           return !roster[slot.node()].up || is_leaving(roster, slot);
         });
}

}  // namespace

bool has_able_heir(const Roster& roster, const Slot& slot) {
  return slot.has_heir() && roster[slot.heir()].takes_data();
}

bool is_unsettled(const Roster& roster, const Volume& volume) {
  const bool live = has_live_objects(volume);
  return needs_seal(roster, volume) || std::ranges::any_of(volume.slots(), [&](const Slot& slot) {
           if (is_offered_remains(roster, volume, slot)) return true;
           return (live || roster.has_remains(volume, slot)) &&
                  (!roster.is_whole(volume, slot) || is_leaving(roster, slot) || has_able_heir(roster, slot));
         });
}

// Nodes whose data is rebuilt, or whose time is up, are no part of a crowd. A rack fails for a cause of its
// own, so it makes no crowd with a few nodes elsewhere, whose volumes then have the least to spare.
std::set<NodeId> RepairPlanner::find_awaited(const Roster& roster, const VolumeList& unsettled,
                                             Clock::time_point now) const {
  std::map<std::string_view, Failures> by_rack;
  for (const auto& [id, volume] : unsettled) {
    if (!has_live_objects(*volume)) continue;
    for (const Slot& slot : volume->slots()) {
      const NodeState& holder = roster[slot.node()];
      if (may_await(holder, now)) by_rack[holder.rack].emplace(holder.down_since, slot.node());
    }
  }
  Failures all;
  for (const Failures& each : by_rack | std::views::values) all.insert_range(each);
  by_rack[""].clear();
  const Failures rack = std::ranges::max(by_rack | std::views::values, {}, std::ranges::size);
  Failures rest = all;
  std::erase_if(rest, [&](const auto& node) { return rack.contains(node); });
  return crowd_in(roster, crowd_in(roster, rest, delay_).empty() ? rack : all, delay_);
}

bool RepairPlanner::may_await(const NodeState& node, Clock::time_point now) const {
  return !node.up && (now - node.down_since) / kDelaysForACrowd < delay_;
}

// The last of a crowd are most likely about to follow the others, so their delay starts again.
Duration RepairPlanner::absence(const Roster& roster, NodeId node, Clock::time_point now) const {
  const auto held = last_awaited_.find(node);
  const Clock::time_point down = roster[node].down_since;
  return now -
         (held != last_awaited_.end() && may_await(roster[node], now) ? std::max(down, held->second) : down);
}

bool RepairPlanner::needs_successor(const Roster& roster, const Volume& volume, const Slot& slot,
                                    Clock::time_point now) const {
  const NodeState& holder = roster[slot.node()];
  if (is_leaving(roster, slot)) return true;
  if (awaited_.contains(slot.node())) return false;
  const auto is_spared = [&](const Slot& other) { return &other == &slot || roster.is_whole(volume, other); };
  if (!holder.up && slot.node() == held_ && std::ranges::all_of(volume.slots(), is_spared)) return false;
  if (!holder.up)
    return absence(roster, slot.node(), now) >= (roster.tolerance(volume) > 0 ? delay_ : delay_ / 4);
  if (roster.is_whole(volume, slot)) return holder.unwritable && is_offered_remains(roster, volume, slot);
  return holder.unwritable ||
         (volume.slot_bytes() > kWorthSpreading && is_empty(live_objects(volume) - slot.missing()));
}

std::optional<Job> RepairPlanner::job_for(const Roster& roster, uint64_t id, const Volume& volume,
                                          Clock::time_point now) {
  if (const auto slot = slot_inherited_by(volume, self_)) {
    return Job{Job::kGiveUp, id, *slot, volume.slots(*slot).node()};
  }
  if (needs_seal(roster, volume)) {
    const size_t turns = note_wait(id, 0, true) / kTurn;
    const bool is_due =
        slot_of(volume, self_) || (turns > 0 && precedence(roster, id, volume, 0, self_, turns));
    return is_due ? std::optional(Job{Job::kSeal, id}) : std::nullopt;
  }
  const bool can_rebuild = std::ranges::count_if(volume.slots(), [&](const Slot& slot) {
                             return roster[slot.node()].up;
                           }) >= volume.data_fragments();
  std::optional<Job> job;
  for (int i = 0; i < volume.slots_size(); ++i) {
    const Slot& slot = volume.slots(i);
    const bool offered = is_offered_remains(roster, volume, slot);
    if (!has_live_objects(volume) && !roster.has_remains(volume, slot) && !offered) continue;
    const bool can_copy = offered || (roster[slot.node()].up && is_leaving(roster, slot)) ||
                          has_former_up(roster, volume, slot);
    if (!can_rebuild && !can_copy) continue;  // There is nothing to fetch until a node comes back.
    const bool vacant = needs_successor(roster, volume, slot, now) &&
                        std::ranges::any_of(roster.nodes | std::views::keys,
                                            [&](NodeId node) { return can_inherit(roster, volume, node); });
    const bool claimed = has_able_heir(roster, slot);
    const Duration waited = vacant ? note_wait(id, i, !claimed) : Duration();
    if (claimed || job) continue;
    if (vacant && is_own_turn(roster, id, volume, i, waited)) job = Job{Job::kTakeOver, id, i, slot.node()};
    if (slot.node() != self_ || (roster.is_whole(volume, slot) && !offered)) continue;
    // A disk that is back may have all that the slot lacks, and be the only one that does.
    const bool is_back =
        !roster.is_whole(volume, slot) && is_empty(live_objects(volume) - slot.missing()) && is_here_(id);
    if (is_back || ((!vacant || waited >= kHoldersWait) && !roster[self_].unwritable))
      job = Job{Job::kMend, id, i, self_};
  }
  return job;
}

// Heirs that claim a slot and then fail don't set the wait back, or the next choices might never have a turn.
Duration RepairPlanner::note_wait(uint64_t id, int slot, bool counts) {
  const auto before = waits_before_.find({id, slot});
  if (before == waits_before_.end()) return waits_[{id, slot}];
  return waits_[{id, slot}] = before->second + (counts ? since_last_plan_ : Duration());
}

bool RepairPlanner::is_own_turn(const Roster& roster, uint64_t id, const Volume& volume, int slot,
                                Duration waited) const {
  const auto own = precedence(roster, id, volume, slot, self_, 1 + waited / kTurn);
  return own && (!own->crowds || waited >= kWaitBeforeCrowding);
}

std::vector<Job> RepairPlanner::plan(const Roster& roster, const VolumeList& unsettled, Clock::time_point now,
                                     std::optional<NodeId> held) {
  held_ = held;
  for (const NodeId node : std::exchange(awaited_, find_awaited(roster, unsettled, now)))
    last_awaited_[node] = now;
  if (!roster[self_].up) return {};
  since_last_plan_ = now - std::exchange(last_plan_, now);
  waits_before_ = std::exchange(waits_, {});
  std::multimap<int, Job> by_tolerance;
  for (const auto& [id, volume] : unsettled) {
    std::optional<Job> job = job_for(roster, id, *volume, now);
    if (!job) continue;
    job->is_pressing = is_pressing(roster, *volume);
    by_tolerance.emplace(roster.tolerance(*volume), *job);
  }
  return {std::from_range, by_tolerance | std::views::values};
}

}  // namespace corrow::cluster
