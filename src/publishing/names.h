#pragma once

#include "load/loads.h"
#include "snapshots/snapshots.h"

// The operations of docs/protocol.md, "Publishing", but for "unpublish", which is a removal. A version is
// stored, charged, noted and recovered as a load of one run is. Only clients know what its bytes mean.
namespace corrow::dataset {

// With `is_copy` it is the upload "import_published".
Json publish(Context& context, Loads& loads, Snapshots& snapshots, const Caller& caller, const Json& request,
             const Upload& upload, bool is_copy = false);

Json list_published(Context& context, const Caller& caller, const Json& request);

}  // namespace corrow::dataset
