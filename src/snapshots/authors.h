#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// What the log is to say of a request, with its key "message". Throws kInput.
pb::Author author_of(const Context& context, const Caller& caller, const char* action, const Json& request);

}  // namespace corrow::dataset
