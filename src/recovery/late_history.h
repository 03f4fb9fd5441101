#pragma once

#include "recovery/late_copy.h"

namespace corrow::dataset {

// One era's history of one dataset, beside the catalog's. The arguments outlive it.
class LateHistory {
 public:
  LateHistory(const LateReading& late, const Era& of, std::string name)
      : reading(late), era(of), dataset(std::move(name)), own(of.dataset(dataset)) {}

  // Brings back what follows on from the catalog's history, with its ids. Others may write meanwhile, and
  // what they have written always stays. Throws kRetry.
  void follow() const;

  std::shared_ptr<const RunTable> latest() const;
  // Whether the catalog has that change.
  bool has_secret(uint64_t revision, uint64_t secret) const;
  LateCopy copy_of(VersionId id, std::span<const RunState> saved) const;
  // Whether the catalog or the disks have all of a version that was never live.
  bool is_whole(VersionId id) const;
  // As the disks have it. nullopt unless that is whole.
  std::optional<RunState> whole_state(VersionId id) const;
  // Saves such a version, which shows it to nobody yet.
  void save(VersionId id) const;
  // Commits the step in the dataset `name`. False unless it follows the last one, and fits.
  bool commit(const std::string& name, const pb::Note::Step& step) const;

  const LateReading& reading;
  const Era& era;
  const std::string dataset;
  const Era::Dataset& own;

 private:
  std::optional<Nanos> closed_until(VersionId id) const;
  void extend_live_run() const;
  bool fits(Transaction& transaction, const RunTable& table, const pb::Change& change) const;
};

}  // namespace corrow::dataset
