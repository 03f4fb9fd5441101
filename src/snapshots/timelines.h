#pragma once

#include <mutex>

#include "snapshots/recently_used.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {

struct Snapshot {
  SnapshotId id;
  std::shared_ptr<const RunTable> table;
  std::shared_ptr<const Timeline> timeline;
};

// The closed runs of one revision, as a timeline.
struct ClosedRuns {
  std::shared_ptr<const RunTable> table;
  Timeline timeline;
  // For each entry of the table, its place in the timeline if its segments can no longer change.
  struct Place {
    size_t run;
    size_t first_segment;
    size_t end_segment;
  };
  std::vector<std::optional<Place>> settled;
};

// Lays snapshots out as timelines, and keeps the recent ones. It reads from the catalog only the runs that
// have changed since the last one, and shares or copies the rest. Safe to use from many threads.
class Timelines {
 public:
  explicit Timelines(RunTables& tables) : tables_(tables) {}

  // nullopt if `view` does not hold that snapshot.
  std::optional<Snapshot> find(const CatalogView& view, const std::string& dataset, const SnapshotId& id);

 private:
  using Closed = std::shared_ptr<const ClosedRuns>;
  // The secret of a revision, and the count of compactions that its layout has seen.
  using ClosedKey = std::pair<uint64_t, uint64_t>;
  using WholeKey = std::tuple<ClosedKey, SnapshotId, uint64_t>;

  Closed lay_out_closed(const CatalogView& view, const std::string& dataset,
                        std::shared_ptr<const RunTable> table);

  RunTables& tables_;
  std::mutex mutex_;
  RecentlyUsed<ClosedKey, Closed> closed_{16};
  RecentlyUsed<std::string, Closed> last_closed_{16};  // By dataset.
  RecentlyUsed<WholeKey, Snapshot> whole_{16};
};

}  // namespace corrow::dataset
