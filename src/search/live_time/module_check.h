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

  // The keys that it fills for a usual number of modules. No more is known before the events are read.
  size_t bins() const;

  // Looks at those of `rows`, which lie in one segment, that lie in `times`.
  void count(RowRange rows, const TimeSet& times, Reader& reader, Page& page) const;
  // Throws kInput if there is such a stretch.
  void conclude(const Tally& total) const;

 private:
  // A part of the tally in which modules are told apart by their remainder by a prime, which bounds it.
  struct Fold {
    size_t slots = 0;  // That prime. It also numbers one more slot, which has all events.
    bool parts_fractions = false;
    uint64_t first_key = 0;

    // `slots` if it is no number.
    size_t slot_of(double module) const;
  };

  uint64_t key(const Fold& fold, size_t slot, size_t sample) const {
    return fold.first_key + slot * samples_.indices() + sample;
  }
  // Of the events whose module is not its own remainder.
  uint64_t folded_key(const Fold& fold) const { return key(fold, fold.slots + 1, 0); }
  // Of the sampled events of a module's slot: all, and then those that pass each of `cuts_`.
  uint64_t passing_key(const Fold& fold, size_t slot, size_t sum) const;
  // Of the sum of one half of the bits of those events' modules.
  uint64_t bits_key(const Fold& fold, size_t slot, size_t half) const;

  // Whether the cuts seem to drop every event of that slot, as they may a calibration trigger's.
  bool is_dropped(const Fold& fold, size_t slot, const Tally& total) const;
  std::string name_of(const Fold& fold, size_t slot, const Tally& total) const;
  void conclude(const Fold& fold, const Tally& total) const;

  const TimeSamples samples_;
  std::vector<Fold> folds_;
  std::optional<expr::Program> module_;
  std::optional<expr::Program> is_counted_;  // Whether the search may count events of that module.
  bool share_a_module_ = false;              // A pair's members do.
  size_t members_ = 0;
  std::vector<std::pair<expr::Subject, expr::Program>> cuts_;  // Each member's own, whole and in clauses.
};

}  // namespace corrow
