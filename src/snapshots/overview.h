#pragma once

#include "snapshots/context.h"

// The actions "datasets" and "log" of docs/protocol.md: what there is, and how it came about.
namespace corrow::dataset {

Json list_datasets(Context& context, const Caller& caller);
Json report_log(Context& context, const Caller& caller, const Json& request);

}  // namespace corrow::dataset
