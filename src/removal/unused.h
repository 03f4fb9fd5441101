#pragma once

#include "snapshots/context.h"
#include "volumes/number_set.h"

namespace corrow::dataset {

using PackSet = std::map<uint64_t, cluster::NumberSet>;  // By volume.

// A disk that missed a freeing still has its packs, and their volume may have no record to say so.
PackSet freed_packs(const CatalogView& view);

// Mark and sweep, for one dataset. A version takes records only from versions that are still kept when it is
// published. So what no kept version names in one view of the catalog, none will ever name.
class Unused {
 public:
  Unused(const CatalogView& view, const std::string& dataset);

  // Those that have expired, and are not yet freed.
  const std::vector<VersionId>& versions() const { return versions_; }
  // The packs that only they name. This reads their index, and that of the kept versions which may share a
  // pack with them. It throws if any of the latter can't be read.
  PackSet find_packs(Context& context, const std::stop_token& stop) const;

 private:
  std::vector<VersionId> versions_;
  std::vector<SegmentInfo> expired_;
  std::vector<SegmentInfo> kept_;  // Those of the same runs come first, since they often name every pack.
};

}  // namespace corrow::dataset
