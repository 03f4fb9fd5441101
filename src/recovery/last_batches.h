#pragma once

#include "recovery/evidence.h"

// A batch is labelled before it is committed, so its label does not say whether it was. Later labels do,
// since each shows the run as it then stood. Of the very last batches, any that could have been committed may
// come back, but only if it holds all of any other that could have been committed in its place.
namespace corrow::dataset {

struct LastBatches {
  struct Entry {
    const FoundBatch* batch;
    bool only_try;   // No other that could have been committed would give other addresses or snapshot ids.
    bool confirmed;  // A later label or a memo shows the run with it.

    // Whether it is known to be the very try that was committed.
    bool is_certain(const cluster::Findings& findings) const;
    // A made-up appender may `stand_in` for its own, so that its snapshots get ids that no other rows have
    // had.
    void add_to(RunState& run, std::optional<uint64_t> stand_in) const;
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

// A run's whole tries, wherever they lie, without those that are known to have failed.
struct Tries {
  // Each with the run's record after it, and its own segments.
  std::vector<std::pair<const FoundBatch*, RunState>> committed;
  std::vector<const FoundBatch*> possible;
};
Tries sort_tries(const pb::Version& furthest, const RunEvidence& evidence, Nanos closed_until);

// The ids of those of its tries that `saved` has under a made-up appender. It has a committed state.
std::set<uint64_t> tries_stood_for(const pb::Version& saved, const RunEvidence& evidence);

}  // namespace corrow::dataset
