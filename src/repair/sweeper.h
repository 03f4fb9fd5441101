#pragma once

#include <stop_token>

#include "repair/spares.h"
#include "repair/volume_locks.h"
#include "volumes/context.h"

namespace corrow::cluster {

// Deletes from this node's disk what the catalog has no use for, each file once it has been useless for the
// grace period. It is the only part that deletes. A volume's first whole holder also keeps the record tidy.
// After a restore it only counts what it would delete, until an administrator has agreed.
class Sweeper {
 public:
  // Make it before the node takes writes. Throws kRetry.
  Sweeper(Context context, VolumeLocks& locks, Spares& spares);

  // Goes over the disk if it is time to. For one thread at a time.
  void tick(const std::stop_token& stop);

 private:
  // A file, whether it is finished, and whether its object was committed when it was found useless. With its
  // parts so far, so that each new one starts its grace period again.
  using Leftover = std::tuple<FragmentId, bool, bool, size_t>;
  // The files that this node has no reason to keep.
  struct Tally {
    void add(const FragmentStore::Entry& entry, bool committed);
    int64_t unknown_files = 0;  // The catalog has no record of their objects.
    int64_t unknown_bytes = 0;
    int64_t spare_bytes = 0;  // Released, or another node's to hold.
  };
  // What earlier passes saw of a volume.
  struct Memory {
    Kv::Revision revision = -1;  // Of its record; 0 if there is none.
    Clock::time_point unchanged_since;
    uint64_t size_on_disk = 0;
    uint64_t live_bytes = 0;
    std::map<Leftover, Clock::time_point> leftovers;
    Tally tally;
    Tally copies;  // Its files on other disks than its home.
    uint64_t size_of_copies = 0;
    std::optional<Clock::time_point> foreign_since;  // Set while this node has no part in it.
    std::optional<Clock::time_point> next_offer;     // Set while another node has made one.
    Clock::time_point next_check;                    // Of this node's own offer.
  };

  void visit(uint64_t id, Memory& memory);
  void offer_stranded(uint64_t id, const Volume& volume, Memory& memory);
  void check_offer(uint64_t id, const Volume& volume, int slot, const NumberSet& held);
  bool has_nothing_to_add(uint64_t id, const VolumePtr& volume) const;
  Tally tally_all(uint64_t id, std::span<const Disks::Store> stores);
  void tally_copies(uint64_t id, bool has_changed, Memory& memory);
  void publish_tally();
  void sweep_foreign(uint64_t id, Memory& memory);
  void sweep_files(uint64_t id, const Volume& volume, int slot, Memory& memory);
  void seal_against(FragmentId uncommitted);
  void tidy_record(uint64_t id, const Volume& volume, const Memory& memory);
  void record_sizes();
  Duration pause() const;  // Between passes.
  bool past_grace(Clock::time_point since) const;

  Context context_;
  VolumeLocks& locks_;
  Spares& spares_;
  std::map<uint64_t, Memory> memories_;
  std::vector<uint64_t> to_measure_;  // Volumes whose recorded size this pass has found wrong.
  Clock::time_point next_pass_;
  size_t disks_ = 0;             // In service, as of this pass.
  bool on_hold_ = false;         // As of this pass.
  bool sweeps_foreign_ = false;  // On hold it does so only for a disk that is retiring.
};

}  // namespace corrow::cluster
