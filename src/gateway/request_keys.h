#pragma once

#include "base/api.h"

namespace corrow {

// Makes each operation throw kInput for a key that it would ignore, before it does anything. Else a misspelt
// key gets its default, and `dryrun` saves. Call it once, when `api` has all its operations.
void refuse_unknown_keys(Api& api);

}  // namespace corrow
