#pragma once

#include "recovery/batch_checks.h"

namespace corrow::dataset {

// Saves the versions that the notes of one earlier epoch describe. That shows nobody a new one: only a change
// of the run table does. The arguments outlive it.
class LateRuns {
 public:
  LateRuns(Context& context, const cluster::Findings& findings, const Evidence& evidence,
           Reinstatement& catalog)
      : context_(context), findings_(findings), evidence_(evidence), catalog_(catalog) {}

  // Saves a version that the catalog lacks, if the disks have all of it; of a live run, as much as they have.
  // Its first batch must follow `closed_until`.
  void save(const std::string& dataset, VersionId id, Nanos closed_until);
  // Gives a live run its further batches and its original ids, if it is untouched.
  void extend(const std::string& dataset, VersionId id, Nanos closed_until);

  // Whether a run that is or was live has had no writer and no batch that the notes don't know.
  bool is_untouched(VersionId id, const pb::Version& saved) const;
  // Whether `saved` has the very events and records that the notes show of `id`, and any live time that its
  // load declared.
  bool has_all_of(VersionId id, VersionId saved, Nanos closed_until) const;
  // It changes when the notes show more events of it.
  uint64_t digest_of(VersionId id, Nanos closed_until) const;

 private:
  std::optional<pb::Version> last_state(VersionId id, Nanos closed_until) const;
  const RunEvidence& evidence_of(VersionId id) const;
  std::optional<RunState> whole_state(VersionId id, const std::optional<RunState>& saved) const;
  void add_batches(RunState& run, Nanos closed_until) const;
  uint64_t rows_before(const RunState& run, Nanos end) const;
  std::vector<pb::Segment> late_segments(VersionId id, const pb::Version& last, const RunState& run,
                                         Nanos from) const;
  bool has_records_of(VersionId id, const pb::Version& last, const RunState& run) const;

  Context& context_;
  const cluster::Findings& findings_;
  const Evidence& evidence_;
  Reinstatement& catalog_;
  const BatchChecks checks_{context_, findings_, catalog_};
};

}  // namespace corrow::dataset
