#pragma once

#include <mutex>

#include "base/recently_used.h"
#include "snapshots/old_segments.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {

struct Snapshot {
  SnapshotId id;
  std::shared_ptr<const RunTable> table;
  std::shared_ptr<const Timeline> timeline;
  bool lacks_freed_runs = false;  // Only if it has expired, or a recovery has yet to find out that it has.
};

// What has moved the rows of closed runs so far.
struct Rewrites {
  uint64_t merges = 0;
  uint64_t conversions = 0;
  auto operator<=>(const Rewrites&) const = default;
};
Rewrites rewrites_of(const CatalogView& view, const std::string& dataset, OldSegments& old_segments);

// The closed runs of one revision, as a timeline.
struct ClosedRuns {
  std::string dataset;
  Rewrites seen;
  std::shared_ptr<const RunTable> table;
  Timeline timeline;
  // The runs whose segments more than a conversion may change. Only the others go into another timeline.
  std::vector<uint32_t> unsettled;
  bool is_settled = true;  // False if it was made during a recovery, which may swap any segment.
  bool lacks_freed_runs = false;
  size_t own_bytes = 0;  // Roughly, beside what it shares with the one that it was made from.
};

// Lays snapshots out as timelines, and keeps the recent ones. It reads from the catalog only the runs that
// differ from the nearest revision that it has, and shares or copies the rest. Safe to use from many threads.
class Timelines {
 public:
  Timelines(RunTables& tables, OldSegments& old_segments) : tables_(tables), old_segments_(old_segments) {}

  // nullopt if `view` does not hold that snapshot.
  std::optional<Snapshot> find(const CatalogView& view, const std::string& dataset, const SnapshotId& id);

 private:
  using Closed = std::shared_ptr<const ClosedRuns>;
  // The secret of the revision, the id, the rewrites, and the count of compactions of the live run.
  using WholeKey = std::tuple<uint64_t, SnapshotId, Rewrites, uint64_t>;
  using ClosedKey = std::tuple<std::string, uint64_t, uint64_t>;  // The dataset, a revision and its secret.
  static constexpr size_t kClosedBytes = 128 << 20;

  Closed known_closed(const ClosedKey& key, Rewrites seen);
  // Null if `view` does not hold that snapshot.
  Closed make_closed(const CatalogView& view, const std::string& dataset, const SnapshotId& id,
                     uint64_t secret, Rewrites seen);
  std::shared_ptr<const RunTable> table_at(const CatalogView& view, const std::string& dataset,
                                           uint64_t revision, std::span<const Closed> nearest);

  RunTables& tables_;
  OldSegments& old_segments_;
  std::mutex making_;  // One at a time, since many calls want the same. Taken before `mutex_`.
  std::mutex mutex_;   // Only for the caches.
  RecentlyUsed<ClosedKey, Closed> closed_{kClosedBytes};
  RecentlyUsed<WholeKey, Snapshot> whole_{16};  // Quickly made again.
};

}  // namespace corrow::dataset
