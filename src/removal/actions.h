#pragma once

#include "base/api.h"
#include "snapshots/context.h"

// The actions of docs/protocol.md, "Deleting". Each makes one change of its dataset, so it is ordered, noted
// and recovered as a load is. None frees anything: that is the Collector's job.
namespace corrow::dataset {

Json untag(Context& context, const pb::Author& author, const Json& request);
Json delete_runs(Context& context, const Caller& caller, const pb::Author& author, const Json& request);
Json expire(Context& context, const Caller& caller, const pb::Author& author, const Json& request);
Json unpublish(Context& context, const pb::Author& author, const Json& request);

Json report_usage(Context& context, const Caller& caller, const Json& request);

}  // namespace corrow::dataset
