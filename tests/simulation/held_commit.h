#pragma once

#include <condition_variable>

#include "support/memory_kv.h"
#include "volumes/volume.h"

namespace corrow {

// Pauses one writer between the sync of a volume's first object and its commit. All nodes' links share it.
class HeldCommit {
 public:
  class Link : public KvLink {
   public:
    Link(Kv& store, uint64_t seed, HeldCommit& held) : KvLink(store, seed), held_(held) {}
    std::optional<Revision> commit(const std::vector<Guard>& guards,
                                   const std::vector<Change>& changes) override {
      held_.pass(changes);
      return KvLink::commit(guards, changes);
    }

   private:
    HeldCommit& held_;
  };

  // The next such commit in a volume of this tier waits for release().
  void arm(cluster::Tier tier) {
    std::lock_guard lock(mutex_);
    tier_ = tier;
  }
  // Those of the object, once a commit waits.
  std::vector<NodeId> holders() const {
    std::lock_guard lock(mutex_);
    return holders_;
  }
  void release() {
    std::lock_guard lock(mutex_);
    tier_.reset();
    holders_.clear();
    released_.notify_all();
  }

 private:
  void pass(const std::vector<Kv::Change>& changes) {
    std::unique_lock lock(mutex_);
    for (const Kv::Change& change : changes) {
      if (!change.value || !change.key.starts_with(cluster::kVolumePrefix) ||
          cluster::tier_of(cluster::volume_id(change.key)) != tier_)
        continue;
      cluster::Volume volume;
      // No size is on record yet, so this is no holder's edit.
      if (!volume.ParseFromString(*change.value) || volume.sealed() || volume.slot_bytes() > 0 ||
          cluster::numbers_in(volume.committed()).size() != 1)
        continue;
      tier_.reset();
      holders_.assign_range(volume.slots() | std::views::transform(&cluster::Slot::node));
      return released_.wait(lock, [this] { return holders_.empty(); });
    }
  }

  mutable std::mutex mutex_;
  std::condition_variable released_;
  std::optional<cluster::Tier> tier_;
  std::vector<NodeId> holders_;
};

}  // namespace corrow
