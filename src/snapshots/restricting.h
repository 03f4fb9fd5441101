#pragma once

#include "snapshots/context.h"

// The actions `restrict` and `readers` of docs/protocol.md.
namespace corrow::dataset {

void restrict_dataset(Context& context, const Caller& caller, const Json& request);
Json report_readers(Context& context, const Json& request);

}  // namespace corrow::dataset
