#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <set>

#include "snapshots/run_table.h"

namespace corrow::dataset {

// Finds the changes that made a run's versions current, oldest first, without reading those of other runs. It
// reads each change of a dataset once, when it is first asked. It leaves out the changes of imports that have
// not ended. Safe to use from many threads.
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
  // The entry of a closed version that has not expired, even if only an unfinished import has it.
  std::optional<pb::Change::Run> find_kept(const CatalogView& view, const std::string& dataset, VersionId id);
  // Whether that change is of an import that has not ended, or never did.
  bool is_unseen(const CatalogView& view, const std::string& dataset, uint64_t revision);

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
    std::multimap<uint32_t, std::pair<uint64_t, pb::Finding>> findings;  // By run, with their revisions.
    std::vector<uint64_t> unseen;                                        // Ascending.
    size_t given_up = 0;  // How many of those another's write has undone.

    bool is_unseen(uint64_t change) const { return std::ranges::binary_search(unseen, change); }
  };

  const Index& index_of(const CatalogView& view, const std::string& dataset);
  // The writes of the run's versions that had not expired by `revision`.
  static std::set<uint64_t> unexpired(const CatalogView& view, const std::string& dataset, const Index& index,
                                      uint32_t run, uint64_t revision);

  std::mutex mutex_;
  std::map<std::string, Index> indexes_;
};

}  // namespace corrow::dataset
