#pragma once

#include "base/error.h"
#include "base/table.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {

// For a batch of events. A friend's version has the columns of all its calls, so it may be wider.
inline void check_column_limit(const Table& batch) {
  if (batch.columns.size() > kMaxColumns)
    fail(Fault::kInput, "the events have {} columns; the limit is {}", batch.columns.size(), kMaxColumns);
}

}  // namespace corrow::dataset
