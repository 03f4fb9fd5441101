#pragma once

#include "search/pipeline/scan.h"

namespace corrow {

// Stands for all that decides which of `rows` have the role, and their values: the cut with its tables and
// classes, the columns, and every segment within reach of those classes. The rows lie in one segment.
Digest digest_of(const Plan& plan, size_t role, RowRange rows);

}  // namespace corrow
