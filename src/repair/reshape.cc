#include "repair/reshape.h"

#include "volumes/placement.h"

namespace corrow::cluster {
namespace {

// A new copy has no claim in the catalog, so only a few nodes try for each. Any two may have no room.
constexpr size_t kChoicesForCopy = 3;
// The shares of a node's disks that must be free. A new copy takes room for good, and a machine is often
// added because room is short.
constexpr double kFreeToWiden = 0.5;
constexpr double kFreeToSpread = 0.25;

}  // namespace

std::optional<Job> choose_reshaping(const Roster& roster, const VolumeWalk& volumes, NodeId self,
                                    std::array<double, 2> free_shares, int copies) {
  std::vector<Job> jobs;
  volumes([&](uint64_t id, const VolumePtr& stored) {
    if (free_shares[tier_of(id)] < kFreeToSpread) return;
    const VolumePtr volume = without_written_off(stored);
    if (!has_live_objects(*volume) || !can_inherit(roster, *volume, self) || is_unsettled(roster, *volume))
      return;
    const int width = volume->slots_size();
    if (tier_of(id) == kIndex && width < copies && free_shares[kIndex] >= kFreeToWiden) {
      const auto own = precedence(roster, id, *volume, width, self, kChoicesForCopy);
      if (own && !own->crowds) jobs.push_back({Job::kWiden, id, width});
    }
    for (int slot = 0; slot < width; ++slot) {
      const NodeId holder = volume->slots(slot).node();
      const Crowding now = roster.crowding(*volume, slot, holder);
      if (now > Crowding() && roster.crowding(*volume, slot, self) < now)
        jobs.push_back({Job::kRebalance, id, slot, holder});
    }
  });
  // At random, so that the nodes don't all go for the same one.
  return jobs.empty() ? std::nullopt : std::optional(jobs[random_id() % jobs.size()]);
}

}  // namespace corrow::cluster
