#pragma once

#include "recovery/late_copy.h"

namespace corrow::dataset {

// One era's history of one dataset, beside the catalog's. The arguments outlive it.
class LateHistory {
 public:
  LateHistory(const LateReading& late, const Era& of, std::string name)
      : reading(late), era(of), dataset(std::move(name)), own(of.dataset(dataset)) {}

  // Brings back what follows on from the catalog's history, with its ids. Others may write meanwhile, and
  // what they have written always stays. True if it has stopped at a change that is whole. Throws kRetry.
  bool follow() const;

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
  // Steps that are committed together, so that no snapshot ever shows a version whose objects are `gone`.
  struct Stride {
    std::vector<const pb::Note::Step*> steps;
    std::set<VersionId> gone;
  };

  std::optional<Nanos> closed_until(VersionId id) const;
  void extend_live_run() const;
  bool can_save(const pb::Change::Run& entry) const;
  std::optional<uint64_t> freed_by(VersionId id) const;
  std::optional<Stride> stride_from(const pb::Note::Step& first) const;
  bool knows_live_run(Transaction& transaction, const RunTable& table) const;
  bool may_follow(Transaction& transaction, const std::string& name, const Stride& stride) const;
  void save_runs_of(const Stride& stride) const;
  bool has_runs_of(Transaction& transaction, const pb::Change& change, const std::set<VersionId>& gone) const;
  void put_stride(Transaction& transaction, const std::string& name, const RunTable& table,
                  const Stride& stride) const;
  bool commit(const std::string& name, const Stride& stride) const;
};

}  // namespace corrow::dataset
