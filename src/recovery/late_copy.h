#pragma once

#include "base/time_set.h"
#include "recovery/kept_batches.h"
#include "recovery/last_batches.h"
#include "recovery/late_batches.h"

namespace corrow::dataset {

// A closed run of all that the disks have of one era's live run, and that neither the run itself nor an
// earlier copy has. It leaves out the rows that are missing, and their time. See journal/late-gaps.md.
class LateCopy {
 public:
  // `saved` are the catalog's versions of that run. The rest is as for LateBatches.
  LateCopy(const LateReading& reading, VersionId id, RunEvidence run, std::span<const RunState> saved,
           std::optional<Nanos> closed_until);

  bool has_any() const { return !times_.empty() || !tries_.empty(); }
  // Nothing that is known to have been committed is missing.
  bool is_all() const { return is_all_; }
  // Its id depends on just what it has.
  pb::Change::Run entry() const;
  // Stores its rows. Throws kRetry.
  RunState make() const;

 private:
  using RowSet = TimeSet;  // Counted from the start of the live run.

  void find_held(std::span<const RunState> saved, const Tries& tries, const LastBatches& last);
  int64_t rows_before(Nanos time) const;
  Nanos time_of(const pb::Segment& segment, int64_t row) const;
  TimeSet times_around(const RowSet& rows) const;
  void find_kept(std::span<const RunState> saved, const RunEvidence& run);
  RowSet take_committed_rows();
  bool hold_what_was_kept_as_tries();
  std::optional<Interval> time_not_kept(const FoundBatch& batch) const;
  bool was_refused(const FoundBatch& batch, const LastBatches& last) const;
  void take_tries(std::vector<const FoundBatch*> tries);

  const LateReading& reading_;
  const VersionId id_;

  // What was committed.
  pb::Version furthest_;
  std::vector<pb::Version> states_;
  std::vector<pb::Segment> segments_;  // By their first rows. They may overlap, or be on no disk.

  // What the catalog has of it.
  Nanos since_ = kNoWatermark;  // The run itself has all up to here.
  RowSet held_rows_;
  TimeSet held_times_;
  std::set<uint64_t> held_tries_;
  KeptBatches kept_tries_{reading_};
  KeptBatches kept_{reading_};  // Those of earlier copies, and their committed batches.

  // What the copy gets.
  RowSet rows_;
  TimeSet times_;                            // Of those rows.
  std::map<uint64_t, Interval> tries_;       // By id. Nothing shows whether these were committed.
  std::multimap<Nanos, SegmentPart> parts_;  // Of both, by the start of their stretch or try.
  bool is_all_ = true;
};

}  // namespace corrow::dataset
