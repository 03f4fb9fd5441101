#pragma once

#include "base/time_set.h"
#include "recovery/last_batches.h"
#include "recovery/reinstatement.h"

namespace corrow::dataset {

// What one reading of the disks for late writes works with.
struct LateReading {
  Context& context;
  const cluster::Findings& findings;
  const Evidence& evidence;
  Reinstatement& catalog;
  bool lacks_many;  // Over two machines are lacking, or were in the recovery.
};

// A closed run of all the committed rows and possible tries that the disks have of one era's live run, less
// those that the run itself or an earlier copy has. It leaves out the rows that are missing, and their time.
class LateCopy {
 public:
  // `saved` are the catalog's versions of that run. If the era left it live, `closed_until` is the
  // watermark of its other runs.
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
  struct Part {
    SegmentInfo segment;
    uint64_t first;
    uint64_t rows;
  };

  void find_held(std::span<const RunState> saved, const Tries& tries, const LastBatches& last);
  int64_t rows_before(Nanos time) const;
  Nanos time_of(const pb::Segment& segment, int64_t row) const;
  TimeSet times_around(const RowSet& rows) const;
  RowSet take_committed_rows();
  bool was_refused(const FoundBatch& batch, const LastBatches& last) const;
  void take_tries(std::vector<const FoundBatch*> tries);
  void copy_rows(RunState& run) const;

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

  // What the copy gets.
  RowSet rows_;
  TimeSet times_;                       // Of those rows.
  std::map<uint64_t, Interval> tries_;  // By id. Nothing shows whether these were committed.
  std::multimap<Nanos, Part> parts_;    // Of both, by the start of their stretch or try.
  bool is_all_ = true;
};

}  // namespace corrow::dataset
