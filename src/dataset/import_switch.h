#pragma once

#include "snapshots/context.h"

// The steps of an import that make snapshots of its versions. See docs/protocol.md, "Copying".
namespace corrow::dataset {

// The action "import_snapshot". Readers see nothing of it.
Json import_snapshot(Context& context, const pb::Author& author, const Json& request);

// The action "import": one change switches the latest snapshot, the tags and the citations.
Json switch_import(Context& context, const pb::Author& author, const Json& request);

}  // namespace corrow::dataset
