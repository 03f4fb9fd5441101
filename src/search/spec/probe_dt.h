#pragma once

#include "search/spec/spec.h"

namespace corrow {

// The least and the greatest `dt` that the window and the cuts allow, or the window if they allow none.
Offsets possible_dt(const SearchSpec& search);

}  // namespace corrow
