#pragma once

#include "load/loads.h"
#include "snapshots/snapshots.h"

namespace corrow::dataset {

// The upload "add_columns". It answers once all that it shows has its notes.
Json add_columns(Context& context, Loads& loads, Snapshots& snapshots, const Caller& caller,
                 const Json& request, const Upload& upload);

}  // namespace corrow::dataset
