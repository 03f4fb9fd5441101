#pragma once

#include "index/times.h"
#include "search/spec/spec.h"

namespace corrow {

// Those of the request, with `search` in place of its own. Nested classes add their reaches.
Needs needs_of(const SearchRequest& request, const SearchSpec& search);

}  // namespace corrow
