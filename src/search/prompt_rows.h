#pragma once

#include "search/scan.h"

namespace corrow {

// False if the catalog's record of the segment shows that none of its events is in the search's scope.
bool may_hold_prompts(const Plan& plan, const Timeline::Segment& segment);

// Those of `rows`, which lie in one segment, whose times are in the search's scope. Ascending; none is empty.
std::vector<RowRange> prompt_rows(Reader& reader, RowRange rows);

}  // namespace corrow
