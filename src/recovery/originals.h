#pragma once

#include "snapshots/records.h"

// A recovery makes up an appender for a batch that may not be the try that was committed, and ids are made
// from that. If later disks show that it was, the run also gets its original appenders, so both ids hold.
namespace corrow::dataset {

// The watermark up to which it has them.
Nanos originals_end(const pb::Version& run);

// Takes them from the furthest of these committed states whose very tries a made-up appender stands for.
void add_originals(pb::Version& run, std::span<const pb::Version* const> states);

// For a batch that is the try that was committed. Does nothing unless the run has it, and it is their next.
void extend_originals(pb::Version& run, const pb::Note::Batch& batch);

}  // namespace corrow::dataset
