#pragma once

#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "snapshots/run_table.h"

namespace corrow::dataset {

// Names a snapshot without any record of its own.
struct SnapshotId {
  uint64_t revision = 0;  // Of the run table.
  Nanos watermark = kNoWatermark;
  uint64_t live_rows = 0;
  uint64_t digest = 0;  // Of the above, keyed by random numbers that only this history of the dataset has.

  static std::optional<SnapshotId> parse(std::string_view text);
  std::string text() const;
  // 0 before the dataset has any batch.
  Nanos shown_watermark() const { return watermark == kNoWatermark ? 0 : watermark; }
  auto operator<=>(const SnapshotId&) const = default;
};

// The newest process that had appended to the run by then; 0 if none had. Two histories of a run that agree
// on it are the same up to there.
uint64_t process_at(const pb::Version::Live& live, Nanos watermark);
inline uint64_t process_at(const pb::Version& version, Nanos watermark) {
  return process_at(version.live(), watermark);
}

// The snapshot of `table` with all that its live run holds in `view`.
SnapshotId current_snapshot(const CatalogView& view, const RunTable& table);
// The same if `live` were the record of its live run. Null if it has none.
SnapshotId snapshot_with(const pb::Version* live, const RunTable& table);

// `view` has all of the snapshot, and the id came from this history. `table` is at the id's revision.
bool holds_snapshot(const CatalogView& view, const RunTable& table, const SnapshotId& id);

// Whether the id came from this history of the dataset, even if it has expired.
bool came_from_history(const CatalogView& view, const std::string& dataset, const SnapshotId& id);

// Whether this version of a friend was added to batches of a live run that a restore may have lost.
// The run may have gone on with other events under the same numbers.
bool may_be_of_lost_batches(const CatalogView& view, const pb::Version& added, uint32_t run);

}  // namespace corrow::dataset
