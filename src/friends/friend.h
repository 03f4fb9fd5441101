#pragma once

#include <map>

#include "base/json.h"
#include "friends/parts.h"
#include "index/segment_cache.h"
#include "snapshots/context.h"
#include "snapshots/timelines.h"

namespace corrow::dataset {

// A dataset and one of its snapshots, written `DATASET` for the latest, or `DATASET@SNAPSHOT`.
struct SnapshotName {
  // `place` is for messages. Throws kInput.
  static SnapshotName parse(const Json& text, std::string_view place);
  std::string text() const { return dataset + "@" + snapshot; }

  std::string dataset;
  std::string snapshot;
};

// For reads that are no search's.
struct OwnCache {
  static constexpr size_t kBytes = 64 << 20;
  explicit OwnCache(Context& context)
      : cache(context.reader, kBytes, uncounted, [](const SegmentInfo&) { return false; }) {}

  Counters uncounted;
  SegmentCache cache;
};

// One snapshot of a friend.
struct Friend {
  // `snapshot` is of a friend, or has no runs. It may read, so hold no view of the catalog.
  Friend(Context& context, const std::string& dataset, const Snapshot& snapshot);

  struct Run {
    std::vector<Part> parts;
  };
  SnapshotName name;
  std::string of_dataset;
  Schema columns;  // Of all runs together.
  std::map<uint32_t, Run> runs;
};

}  // namespace corrow::dataset
