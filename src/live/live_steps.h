#pragma once

#include "live/live_batch.h"

// The time that each batch adds to the live run.
namespace corrow::dataset {

// nullopt before the run's first batch.
std::optional<Nanos> watermark_of(const pb::Version& version);

// What the batch adds to the run. It ends at the batch's `until`, and may be empty. Throws kInput if the
// batch would imply too long a step.
Interval step_of(const LiveBatch& batch, const pb::Version& version);

// `process` is the gateway's. Throws kInput if the run would have too many gaps.
void add_step(pb::Version& version, Interval step, uint64_t process);
// The same for its span and appenders alone.
void add_step(pb::Version::Live& live, Interval step, uint64_t process);

// `added` has a batch's rows and digests, and its schema if they are the first.
void add_rows(pb::Version& version, const pb::Version& added);

// Writes the live run's record, and keeps it small: its earlier intervals go to a page of their own.
void put_live_version(Transaction& transaction, const std::string& dataset, VersionId id,
                      pb::Version version);

// Whether a run may start with this step, after others that have this watermark.
bool follows(Interval step, Nanos watermark);

// Throws kConflict unless the run would follow all others.
void check_is_latest(const RunTable& table, uint32_t run, Interval first_step);

// A run that was mended leaves the watermark where its wrong times put it. If only that keeps out the live
// run's first step, this takes the watermark back to where the runs now end, and returns true. The live run
// then has a new id.
bool rewind_for(Context& context, const LiveWriter& who, Interval first_step);

}  // namespace corrow::dataset
