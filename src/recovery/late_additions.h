#pragma once

#include "recovery/late_history.h"

namespace corrow::dataset {

// A friend's version can be read only with the earlier ones that it names. If one of those is on no disk, or
// has been freed or written off, a copy that names the others is kept in its place.
class LateAdditions {
 public:
  explicit LateAdditions(const LateHistory& history) : history_(history) {}

  // Takes whole versions, in their order. Returns the id under which this one is to be kept.
  VersionId add(const RunState& run);
  // Saves the copies, once the other versions are saved. Throws kRetry.
  void save_copies(const std::string& dataset) const;

 private:
  const LateHistory& history_;
  std::map<VersionId, VersionId> kept_as_;
  std::multimap<uint32_t, RunState> copies_;  // By run. They still have the segments of the originals.
};

}  // namespace corrow::dataset
