#pragma once

#include "index/times.h"
#include "search/spec/spec.h"

namespace corrow {

// Those of the request, with any of `searches` in place of its own. They have the same tables. Nested classes
// add their reaches.
Needs needs_of(const SearchRequest& request, std::span<const SearchSpec> searches);

}  // namespace corrow
