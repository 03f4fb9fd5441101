#pragma once

#include "repair/volume_locks.h"
#include "volumes/context.h"

namespace corrow::cluster {

// Tells the catalog what has become of the volumes on this node's disks, for repair to act on. Each of its
// two methods is for one thread at a time.
class DiskKeeper {
 public:
  // Make it before the inventory: it settles which disk counts for a volume that is on several.
  DiskKeeper(Context context, VolumeLocks& locks);

  // Reports the volumes of disks that have failed, or can't keep them. It waits for no disk. Throws kRetry.
  void report();
  // Leaves each volume on one disk, and keeps track of the disks that the next start must open. Throws
  // kRetry.
  void tidy();

 private:
  void save_list();
  bool is_all_repaired() const;
  void report_losses();
  void fence(std::span<const uint64_t> volumes);
  void mark_leaving();
  Disks::Store fullest(uint64_t id, const std::vector<Disks::Store>& copies) const;
  void settle_copies(uint64_t id, const std::vector<Disks::Store>& copies);

  Context context_;
  VolumeLocks& locks_;
  std::set<uint64_t> fenced_;  // Lost and reported, but a repair still holds their locks.
  std::set<uint64_t> leaving_ = context_.map.holdings();  // Their slots may be marked so.
  Clock::time_point next_marking_;
  Clock::time_point next_tidy_;
};

}  // namespace corrow::cluster
