#pragma once

#include <arrow/record_batch.h>

#include "base/api.h"

namespace corrow {

// Null floats become NaN, and timestamps nanoseconds. Raw records stay in Arrow's memory. Throws kInput for
// other nulls and for types that can't be stored, counting rows from `first_row`.
Batch from_arrow(const std::shared_ptr<arrow::RecordBatch>& batch, uint64_t first_row);

// Takes over the memory of `table`. The records of `raw` must lie end to end. An address of no record
// becomes null.
std::shared_ptr<arrow::RecordBatch> to_arrow(Table table, const std::optional<RawColumn>& raw);

}  // namespace corrow
