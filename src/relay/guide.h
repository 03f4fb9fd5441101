#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "base/types.h"

namespace corrow::relay {

// Tells apart stores in which one revision may name different commits.
struct History {
  uint64_t origin = 0;  // Changes with a restore.
  // Starts at which the last commits may have been lost. These came before the node first read the store.
  std::set<std::string> known_breaks;
  // Those of them that the store still shows, which include the latest.
  std::set<std::string> shown_breaks;

  bool is_same_as(const History& other) const {
    return origin == other.origin && std::ranges::includes(known_breaks, other.shown_breaks) &&
           std::ranges::includes(other.known_breaks, shown_breaks);
  }
};

// What a node knows of the store without reading it. Safe to use from many threads, and never waits.
class Guide {
 public:
  virtual ~Guide() = default;

  // In order of preference. None if this node should speak to the store itself.
  virtual std::vector<NodeId> relays() = 0;
  // They have all failed, so the list or history() may be out of date.
  virtual void doubt() = 0;
  // Throws kRetry if it is unknown, or outdated.
  virtual History history() = 0;
  // Commits that this node has seen are no longer the store's, so it must start afresh. Throws kRetry.
  virtual void outdate(std::string_view why) = 0;
};

}  // namespace corrow::relay
