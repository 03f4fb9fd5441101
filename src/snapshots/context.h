#pragma once

#include "base/api.h"
#include "base/counters.h"
#include "base/threads.h"
#include "snapshots/old_segments.h"
#include "snapshots/options.h"
#include "snapshots/readers.h"
#include "snapshots/run_histories.h"
#include "snapshots/shared_records.h"
#include "snapshots/size_bounds.h"
#include "snapshots/writer_clocks.h"

namespace corrow::dataset {

// What the parts of one node's Datasets share.
struct Context {
  const DatasetOptions options;
  Catalog& catalog;
  ObjectWriter& writer;
  ObjectReader& reader;
  Counters& counters;
  RunTables tables;
  RunHistories histories{};
  mutable Readers readers{};
  OldSegments old_segments{catalog, options.upkeep_period};
  // What most nodes' clocks said when they were last asked. No earlier time is in the future.
  mutable std::atomic<Nanos> last_present = kNoWatermark;
  mutable WriterClocks writer_clocks;
  SharedRecords shared_records;
  SizeBounds size_bounds{};
  std::mutex noting;  // Held while changes are noted, so that those who wait share the next note.

  // How long this node leaves another's unfinished work alone. Each waits a different time, or all would step
  // in at once.
  Duration patience() const {
    return options.abandon_after + options.abandon_after / 1000 * (options.self % 1000);
  }
};

}  // namespace corrow::dataset
