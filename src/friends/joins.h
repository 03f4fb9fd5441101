#pragma once

#include "friends/friend.h"
#include "snapshots/snapshots.h"

namespace corrow::dataset {

// Gives searches their timelines, with any friends, and keeps the recent ones. Safe to use from many threads.
class Joins {
 public:
  Joins(Context& context, Snapshots& snapshots) : context_(context), snapshots_(snapshots) {}

  // See Datasets::resolve_search() and Datasets::resolve().
  std::shared_ptr<const Timeline> for_search(Json& request);
  std::shared_ptr<const Timeline> by_name(const std::string& dataset, const std::string& name);

 private:
  static constexpr size_t kMostKept = 64;

  // Pins the friends of `search`.
  std::shared_ptr<const Timeline> joined(const std::string& dataset, const Snapshot& base, Json& search);
  std::shared_ptr<const Friend> friend_named(const SnapshotName& name);

  Context& context_;
  Snapshots& snapshots_;
  std::mutex mutex_;
  // Both by timelines, which change as rows move, and a name.
  using Friends = std::vector<std::shared_ptr<const Friend>>;
  using Named = std::pair<std::shared_ptr<const Timeline>, std::string>;
  RecentlyUsed<Named, std::shared_ptr<const Friend>> friends_{kMostKept};
  RecentlyUsed<std::pair<Named, Friends>, std::shared_ptr<const Timeline>> timelines_{kMostKept};
};

}  // namespace corrow::dataset
