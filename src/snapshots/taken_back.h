#pragma once

#include "snapshots/snapshot_id.h"

namespace corrow::dataset {

// A change that made the runs end earlier, so that the next live run could record that time anew.
struct TakenBack {
  uint64_t revision = 0;
  Interval time;
  SnapshotId before;
};

// Those up to `revision`, oldest first. The view must have it.
std::vector<TakenBack> times_taken_back(const CatalogView& view, const std::string& dataset,
                                        uint64_t revision);

}  // namespace corrow::dataset
