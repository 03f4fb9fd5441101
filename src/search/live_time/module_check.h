#pragma once

#include "search/live_time/time_samples.h"
#include "search/outputs/output.h"

namespace corrow {

// The column `module` names the parts of a detector. While one that a search counts is off, the others' time
// is not its live time. This looks for a stretch of samples without any event of such a module.
//
// No other column is judged so. The same numbers under the name `beam` would be a rate that truly changes.
class ModuleCheck {
 public:
  // Takes the keys of a Tally from `first_key` on. Keeps references to its arguments.
  ModuleCheck(const Plan& plan, const LiveCells& cells, uint64_t first_key);

  // Looks at those of `rows`, which lie in one segment, that lie in `times`.
  void count(RowRange rows, const TimeSet& times, Reader& reader, Page& page) const;
  // Throws kInput if there is such a stretch.
  void conclude(const Tally& total) const;

 private:
  uint64_t key(size_t slot, size_t sample) const { return first_key_ + slot * samples_.indices() + sample; }

  // Of the sampled events of a module's slot: all, and then those that pass each of `cuts_`.
  uint64_t passing_key(size_t slot, size_t sum) const;
  // Whether the cuts seem to drop every event of that slot, as they may a calibration trigger's.
  bool is_dropped(size_t slot, const Tally& total) const;

  const TimeSamples samples_;
  const uint64_t first_key_;
  std::optional<expr::Program> module_;
  std::optional<expr::Program> is_counted_;  // Whether the search may count events of that module.
  bool share_a_module_ = false;              // A pair's members do.
  size_t members_ = 0;
  std::vector<std::pair<expr::Subject, expr::Program>> cuts_;  // Each member's own, whole and in clauses.
};

}  // namespace corrow
