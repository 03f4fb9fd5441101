#pragma once

#include "snapshots/run_histories.h"

namespace corrow::dataset {

// A run that was loaded, deleted or given another version. Recording and closing it are no change.
struct ChangedRun {
  Interval time;                   // Holds all those versions, and the one before.
  bool may_be_renumbered = false;  // A number need not mean the same event in all of them.
  // If it is a friend's and has only been added to, the least and greatest event that those calls named.
  std::optional<std::array<uint64_t, 2>> added_to;
};

// By their numbers, those that changed after the revision `since` and up to `revision`. The view must have
// it.
std::map<uint32_t, ChangedRun> changed_runs(RunHistories& histories, const CatalogView& view,
                                            const std::string& dataset, uint64_t since, uint64_t revision);

}  // namespace corrow::dataset
