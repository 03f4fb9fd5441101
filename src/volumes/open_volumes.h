#pragma once

#include <list>

#include "volumes/context.h"
#include "volumes/pack.h"
#include "volumes/placement.h"
#include "volumes/upload.h"

namespace corrow::cluster {

// The volumes of one tier that this node writes to, in turn. No one else knows their next object number, so
// each has one writer ever; those that it forgets are sealed by their holders. Safe to use from many threads.
class OpenVolumes {
 public:
  OpenVolumes(Context context, Tier tier) : context_(context), tier_(tier) {}

  // How many have a node that takes data, and is neither silent nor failing.
  size_t fit_machines() const;
  // Throws kRetry if so many disks are full or failing that no wait for an absent node would help.
  void require_disks() const;
  // A name never given before, for an object of `bytes`, on nodes that are as well as any. Opens a volume if
  // need be, or throws kRetry. `steady` is as in Persistence. A shorter silence than `least_silence` is not
  // held against a node.
  Place reserve(Code code, size_t bytes, bool steady, Duration least_silence);

 private:
  struct Open {
    Place next;
    Code code;
    int64_t room;  // Bytes.
  };

  // The nodes that take data, the best first.
  std::vector<std::pair<Standing, NodeId>> ranking(Duration least_silence) const;
  Place place_among(Code code, size_t bytes, bool steady, std::vector<NodeId> nodes);
  std::optional<Place> reuse(Code code, size_t bytes, bool steady, const std::vector<NodeId>& candidates);
  Place take(std::list<Open>::iterator volume, size_t bytes);
  bool takes_own_copy();
  size_t lanes() const;
  size_t quota() const;
  int64_t capacity() const;
  Place create(Code code, const std::vector<NodeId>& nodes);

  Context context_;
  const Tier tier_;

  std::mutex mutex_;
  std::list<Open> open_;  // The least lately used first.
  size_t opening_ = 0;
  Clock::time_point last_opened_;
  std::optional<size_t> volumes_at_last_opening_;
  uint64_t written_ = 0;
  Dealer dealer_{tier_};
};

}  // namespace corrow::cluster
