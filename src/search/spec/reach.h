#pragma once

#include "index/times.h"
#include "search/spec/spec.h"

namespace corrow {

// How far from its prompt any event can lie that bears on a pair. Nested classes add their reaches.
Offsets reach_of(const SearchRequest& request);

}  // namespace corrow
