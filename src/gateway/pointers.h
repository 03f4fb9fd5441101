#pragma once

#include "base/api.h"

namespace corrow {

// Lets pointers in and out only for requests that say `pointers`, so that no client takes one for a record,
// or sends a record that would be taken for one.
void guard_pointers(Api& api);

}  // namespace corrow
