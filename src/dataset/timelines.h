#pragma once

#include <mutex>

#include "dataset/recently_used.h"
#include "dataset/snapshot_id.h"

namespace corrow::dataset {

struct Snapshot {
  SnapshotId id;
  std::shared_ptr<const RunTable> table;
  std::shared_ptr<const Timeline> timeline;
};

// Lays snapshots out as timelines, and keeps the recent ones. The closed runs of a revision are laid out
// once, so a snapshot in which only the live run has grown costs one copy. Safe to use from many threads.
class Timelines {
 public:
  explicit Timelines(RunTables& tables) : tables_(tables) {}

  // nullopt if `view` does not hold that snapshot.
  std::optional<Snapshot> find(const CatalogView& view, const std::string& dataset, const SnapshotId& id);

 private:
  struct Closed {
    std::shared_ptr<const RunTable> table;
    std::shared_ptr<const Timeline> timeline;
  };
  // The secret of a revision, and the count of compactions that its layout has seen.
  using ClosedKey = std::pair<uint64_t, uint64_t>;
  using WholeKey = std::tuple<ClosedKey, SnapshotId, uint64_t>;

  RunTables& tables_;
  std::mutex mutex_;
  RecentlyUsed<ClosedKey, Closed> closed_{16};
  RecentlyUsed<WholeKey, Snapshot> whole_{16};
};

}  // namespace corrow::dataset
