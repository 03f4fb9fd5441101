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

}  // namespace corrow::dataset
