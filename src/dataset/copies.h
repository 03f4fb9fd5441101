#pragma once

#include "snapshots/context.h"

// What a copy of a dataset needs beyond searches and uploads. See docs/protocol.md, "Copying".
namespace corrow::dataset {

// The actions "changes" and "arrange".
Json list_changes(Context& context, const Caller& caller, const Json& request);
Json arrange(Context& context, const pb::Author& author, const Json& request);

}  // namespace corrow::dataset
