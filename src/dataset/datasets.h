#pragma once

#include <memory>

#include "base/api.h"
#include "base/counters.h"
#include "catalog/catalog.h"
#include "index/timeline.h"
#include "volumes/objects.h"

namespace corrow {

// It only ever decides whether a write's times are plausible.
inline Nanos wall_clock() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

struct DatasetOptions {
  NodeId self = 0;
  uint32_t segment_rows = 1 << 22;
  // Rows of one run that a load sorts in memory, unless a segment has more.
  uint32_t sort_rows = 1 << 20;
  // Memory for all of the node's loads together. 0 picks it from the machine's cores and memory.
  uint64_t load_bytes = 0;
  // The same for its appends.
  uint64_t append_bytes = uint64_t{1} << 30;
  // How often the node compacts, and reclaims what loads have left behind.
  Duration upkeep_period = 500ms;
  // A load whose gateway gives no sign of life for this long is abandoned.
  Duration abandon_after = 10min;
  // The time by most of the nodes' clocks. It may be slow, and throw kRetry.
  std::function<Nanos()> cluster_clock = wall_clock;
};

// One node's part in keeping datasets: loads, the live run, snapshots, tags and compaction.
// Safe to use from many threads.
class Datasets {
 public:
  Datasets(DatasetOptions options, Catalog& catalog, ObjectWriter& writer, ObjectReader& reader,
           Counters& counters);
  ~Datasets();

  void add_operations(Api& api);

  // `snapshot` is "latest" (one linearizable read), an id or a tag. An id or tag that this node's catalog
  // knows needs no quorum. Throws kInput for one that a synced catalog does not know. Cheap when repeated.
  std::shared_ptr<const Timeline> resolve(const std::string& dataset, const std::string& snapshot);

  // The latest snapshot of each dataset in this node's copy of the catalog, which may lag.
  std::vector<std::shared_ptr<const Timeline>> latest_seen();

  // The key "datasets" of the status in docs/protocol.md.
  Json status() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
