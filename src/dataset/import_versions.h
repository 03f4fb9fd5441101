#pragma once

#include "load/loads.h"
#include "snapshots/snapshots.h"

namespace corrow::dataset {

// The upload "import_versions". It stores versions of an export, which no reader sees until the action
// "import". Each is judged alone, since only that action says which versions belong together.
Json import_versions(Context& context, Loads& loads, Snapshots& snapshots, const Caller& caller,
                     const Json& request, const Upload& upload);

}  // namespace corrow::dataset
