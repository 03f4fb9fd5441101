#pragma once

#include "recovery/reinstatement.h"

namespace corrow::dataset {

// What one reading of the disks for late writes works with.
struct LateReading {
  Context& context;
  const cluster::Findings& findings;
  const Evidence& evidence;
  Reinstatement& catalog;
  bool lacks_many;  // Over two machines are lacking, or were in the recovery. So what is not found may have
                    // been.
};

// Whether all its segments and packs can be adopted.
bool is_whole(const LateReading& reading, const FoundBatch& batch);

// Of the tries beyond the run's furthest state, those that can't have been acknowledged no longer count as
// whole. `saved` are the catalog's versions of that run.
void rule_out_unacknowledged(const LateReading& reading, RunEvidence& run, std::span<const RunState> saved,
                             bool was_left_live);

struct SegmentPart {
  SegmentInfo segment;
  uint64_t first;
  uint64_t rows;
};

// Stores their rows from `since` on anew for `run`, to follow those that its record counts, and adds them to
// both. A segment that two runs shared would be deleted when one of them merges it. Throws kRetry.
void copy_rows(const LateReading& reading, std::span<const SegmentPart> parts, Nanos since, RunState& run);

// The batches that one era gave a live run, and that follow the catalog's without a gap.
class LateBatches {
 public:
  // If the era left the run live, `closed_until` is the watermark of its other runs. `run` has a committed
  // state.
  LateBatches(const LateReading& reading, RunEvidence run, const RunState& saved,
              std::optional<Nanos> closed_until);

  // The catalog has the very same tries up to this watermark.
  Nanos since() const { return since_; }
  // As far as the disks have all of the run. It may lack its schema, and paged intervals before since().
  const pb::Version& state() const { return run_.version; }

  // `saved`, which ends by since(), with these batches. It stores their rows, as copy_rows() does.
  RunState added_to(const RunState& saved) const;

 private:
  void take_noted_state(const RunEvidence& run);

  const LateReading& reading_;
  Nanos since_ = kNoWatermark;
  RunState run_;         // Its segments hold the rows from since_ on, in order, and may overlap.
  bool is_all_ = false;  // Nothing that may have been acknowledged lies beyond these and the catalog's.
};

}  // namespace corrow::dataset
