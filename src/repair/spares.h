#pragma once

#include "volumes/context.h"

namespace corrow::cluster {

// The slot that the node holds or is to inherit, if there is such a volume.
std::optional<int> part_of(const Volume* volume, NodeId node);

// The fragments on this node's disks that the catalog does not count on. Only this node knows of them, and
// one may be the last of its kind. Safe to use from many threads.
class Spares {
 public:
  explicit Spares(Context context) : context_(context) {}

  // The objects of which it has a spare fragment for the slot.
  NumberSet held(uint64_t id, const Volume& volume, int slot) const;
  // Reads them until it finds a sound one.
  bool has_sound_one(uint64_t id, uint32_t fragment, const NumberSet& objects);

  // These two go by the disks and the catalog as they are now, and read no file.
  // Whether it has a spare fragment of the volume that no holder can copy or rebuild.
  bool has_last(uint64_t id, const Volume& volume);
  // Sets the counter `volumes_with_last_spares`, for which a drain waits.
  void count_last();

 private:
  // Fragments that were found damaged while the volume's files had this size, on all disks together.
  struct Damage {
    uint64_t bytes = 0;
    std::set<FragmentId> fragments;
  };

  uint64_t bytes_of(uint64_t id) const;
  std::set<FragmentId> damaged_in(uint64_t id);

  Context context_;
  std::mutex counting_mutex_;  // So that an older count never replaces a newer one.
  std::mutex mutex_;
  std::map<uint64_t, Damage> damage_;
};

}  // namespace corrow::cluster
