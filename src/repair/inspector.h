#pragma once

#include <future>

#include "repair/leeway.h"
#include "repair/throttle.h"
#include "volumes/context.h"

namespace corrow::cluster {

// Holds this node's disk against the catalog, and records there what it lacks, for repair to act on.
// Safe to use from many threads.
class Inspector {
 public:
  explicit Inspector(Context context) : context_(context) {}

  // Looks for every fragment that this node should have, by name alone. Throws kRetry.
  void take_inventory();
  // Follows up suspicions, and keeps a scrub of each disk going until `stop` is set. For one thread at a
  // time.
  void tick(const std::stop_token& stop);
  // A read of this fragment failed. That may be the reader's mistake, so it is checked first.
  void suspect(FragmentId id);

 private:
  struct Loss {
    uint64_t volume;
    int slot;
    NumberSet objects;
  };
  // Of one disk.
  struct Patrol {
    explicit Patrol(uint64_t bytes_per_second) : rate(bytes_per_second) {}
    Throttle rate;
    Leeway leeway;
    Clock::time_point next_scrub;
    Clock::time_point next_summary;
    std::future<void> running;
  };

  // The live objects of a slot that the catalog takes to be here, but that are absent or, if in `to_read`,
  // damaged.
  std::optional<Loss> inspect(uint64_t id, const NumberSet& to_read);
  void report(std::span<const Loss> losses);
  void follow_up();
  void patrol(const Disks::Store& store, Patrol& patrol, const std::stop_token& stop);

  Context context_;
  std::mutex mutex_;
  std::set<FragmentId> suspects_;
  std::map<Disks::Store, Patrol> patrols_;
};

}  // namespace corrow::cluster
