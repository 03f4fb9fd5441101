#pragma once

#include <map>
#include <mutex>

#include "catalog/catalog.h"

namespace corrow::cluster {

// When this node first saw each removed member as removed. Safe to use from many threads.
class Departures {
 public:
  explicit Departures(Catalog& catalog);

  // The node has not been a member since then. For a member, that is now.
  Clock::time_point member_until(NodeId node) const;

 private:
  void note(const CatalogView& view, const std::string& key);

  mutable std::mutex mutex_;
  std::map<std::string, Clock::time_point> removed_at_;  // By key.
  std::shared_ptr<void> subscription_;
};

}  // namespace corrow::cluster
