#pragma once

#include "recovery/evidence.h"

// A batch is labelled before it is committed, so its label does not say whether it was. Later labels do,
// since each shows the run as it then stood. Of the very last batches, any that could have been committed may
// come back, but only if it holds all of any other that could have been committed in its place.
namespace corrow::dataset {

// How often the live run has had a new writer.
uint32_t takeovers_of(const pb::Version& state);
// Both are the state after the very same tries, whoever is named as their appenders.
bool has_same_tries(const pb::Version& a, const pb::Version& b);
// Both are states of one history of a live run, as far as the earlier one goes.
bool same_history(const pb::Version& a, const pb::Version& b);

struct LastBatches {
  struct Entry {
    const FoundBatch* batch;
    bool only_try;   // No other that could have been committed would give other addresses or snapshot ids.
    bool confirmed;  // A later label shows the run beyond it.

    // Whether it counts as the very try that was committed.
    bool keeps_its_id(const cluster::Findings& findings) const {
      return only_try && (findings.is_complete() || (confirmed && batch->label.added().tries_digest() != 0));
    }
  };
  std::vector<Entry> batches;  // In order.
  std::string doubt;           // Empty unless an acknowledged batch may follow them.
};

// Whether the first has just the second's events and records, up to the end of the second.
using Holds = std::function<bool(const FoundBatch&, const FoundBatch&)>;

// The batches that follow `run`, a committed state with all its recorded intervals. The other runs have the
// watermark `closed_until`.
LastBatches find_last_batches(const pb::Version& run, const RunEvidence& evidence, Nanos closed_until,
                              const Holds& holds);

// Throws kInput if the run would have too many gaps.
void add_batch(pb::Version& run, const pb::Note::Batch& batch, uint64_t process);

}  // namespace corrow::dataset
