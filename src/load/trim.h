#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// The action "trim" as a reprocessing, whose upload is the run's own events before `until`.
struct Trimming {
  std::shared_ptr<const RunTable> base;  // The table that they are read from.
  Json request;
  Upload upload;
};

// The catalog is synced. Throws kConflict for the live run, and kInput if there is no such run or nothing
// would be left of it.
Trimming plan_trim(Context& context, const Json& request);

// For the live run, which must be closed for good before its trim: throws kConflict if the new index would
// pass the caller's quota. It stores nothing.
void check_live_trim(Context& context, const Caller& caller, const Json& request);

}  // namespace corrow::dataset
