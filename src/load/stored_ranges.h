#pragma once

#include "snapshots/snapshots.h"

namespace corrow::dataset {

// The action "ranges": the least and greatest value of each column, in some of a snapshot's rows.
Json stored_ranges(Context& context, Snapshots& snapshots, const Caller& caller, const Json& request);

}  // namespace corrow::dataset
