#pragma once

#include <map>
#include <mutex>

#include "snapshots/timelines.h"

namespace corrow::dataset {

// For each dataset that has been measured, no less than its versions take. A bound follows the dataset's
// changes at the cost of those alone: it gains all of each new version, and loses nothing. Safe to use from
// many threads.
class SizeBounds {
 public:
  // `measure` gives a bound on all versions but that of the live run. It is called unless a bound is known.
  uint64_t of(const CatalogView& view, const std::string& dataset, const RunTable& table, Rewrites seen,
              const std::function<uint64_t()>& measure);
  // The next bound will be measured.
  void forget(const std::string& dataset);

 private:
  struct Known {
    uint64_t revision = 0;
    uint64_t secret = 0;  // Of that change.
    Rewrites seen;
    std::optional<VersionId> live;
    uint64_t bytes = 0;  // Without the live run.
  };

  std::mutex mutex_;
  std::map<std::string, Known> known_;
};

// As if the version shared nothing with another.
uint64_t bytes_alone(const CatalogView& view, VersionId id);

}  // namespace corrow::dataset
