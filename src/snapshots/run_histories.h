#pragma once

#include <absl/container/btree_map.h>

#include "snapshots/run_table.h"

namespace corrow::dataset {

// Finds the changes that made a run's versions current, oldest first, without reading those of other runs. It
// reads each change of a dataset once, when it is first asked. Safe to use from many threads.
class RunHistories {
 public:
  // A deletion does not end it.
  std::vector<pb::Change::Run> whole(const CatalogView& view, const std::string& dataset, uint32_t run);
  // Up to `revision`: since its last deletion, and without the versions that had expired by then.
  std::vector<pb::Change::Run> kept(const CatalogView& view, const std::string& dataset, uint32_t run,
                                    uint64_t revision);
  // The write of the last entry for the run up to `revision`, live or closed, or 0.
  uint64_t write_at(const CatalogView& view, const std::string& dataset, uint32_t run, uint64_t revision);
  // All that changes have of the run, oldest first.
  std::vector<pb::Finding> findings(const CatalogView& view, const std::string& dataset, uint32_t run);

 private:
  // An entry of a change, in less memory.
  struct Step {
    uint64_t revision;
    uint64_t write;
    uint32_t version;  // 0: the run left the table.
    std::optional<Interval> span;
  };
  struct Index {
    uint64_t revision = 0;
    uint64_t secret = 0;
    absl::btree_multimap<uint32_t, Step> steps;  // By run.
    std::vector<uint64_t> deletions;             // The revisions that deleted the whole dataset.
    std::vector<uint64_t> expiries;
    std::multimap<uint32_t, pb::Finding> findings;  // By run.
  };

  const Index& index_of(const CatalogView& view, const std::string& dataset);

  std::mutex mutex_;
  std::map<std::string, Index> indexes_;
};

}  // namespace corrow::dataset
