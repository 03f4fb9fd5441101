#pragma once

#include "snapshots/numberings.h"
#include "snapshots/snapshots.h"

// Settles the numbering of versions that are stored already. `step` is called as the work goes on, and may
// throw. All of these may read whole runs, so hold no view of the catalog.
namespace corrow::dataset {

// The run's, once each version that an earlier release made has been compared with the one before, as far as
// both can be read. The outcomes become a change of the dataset.
Numberings checked_numberings(Context& context, const std::string& dataset, uint32_t run,
                              const std::function<void()>& step);

// Does that before an expiry frees the evidence, for the runs that have friends, or records that release
// 0.9.0 has compared only by their checksums.
void check_before_expiry(Context& context, const std::string& dataset, const std::function<void()>& step);

// Turns release 0.9.0's records in `numbering/` into changes, which have notes, once no node writes them.
void log_old_findings(Context& context);

// The actions "vouch" and "renumbered".
Json vouch(Context& context, const Caller& caller, const Json& request);
Json renumbered_runs(Context& context, Snapshots& snapshots, const Caller& caller, const Json& request);

}  // namespace corrow::dataset
