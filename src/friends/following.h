#pragma once

#include <mutex>

#include "friends/parts.h"
#include "snapshots/context.h"
#include "snapshots/numberings.h"

namespace corrow::dataset {

// Finds what a friend's values were added to in the dataset `of`. Safe to use from many threads.
class Following {
 public:
  explicit Following(std::string of) : of_(std::move(of)) {}

  // The write of the run's version that the part was added to. 0 if a restore may have lost those events.
  uint64_t added_to(const CatalogView& view, const Part& part, uint32_t run);
  // The run's, as far as they are known without reading.
  Numberings numberings(const CatalogView& view, uint32_t run);

 private:
  struct Past {
    std::vector<pb::Change::Run> history;
    std::map<uint64_t, uint64_t> writes;  // By the revision from which each was current.
  };
  const Past& past_of(const CatalogView& view, uint32_t run);

  const std::string of_;
  std::mutex mutex_;
  uint64_t revision_ = 0;  // Up to which `runs_` go.
  std::map<uint32_t, Past> runs_;
};

}  // namespace corrow::dataset
