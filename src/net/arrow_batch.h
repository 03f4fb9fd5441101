#pragma once

#include <arrow/record_batch.h>

#include "base/api.h"

namespace corrow {

// Null floats become NaN, timestamps nanoseconds, and decimals without decimal places int64. Raw records stay
// in Arrow's memory, unless they are a small part of it. Throws kInput for other nulls and for types that
// can't be stored, counting rows from `first_row`. If it `keeps_nulls`, any column may have them, in its
// `valid`.
Batch from_arrow(const std::shared_ptr<arrow::RecordBatch>& batch, uint64_t first_row,
                 bool keeps_nulls = false);

// How many of the batch's rows to give from_arrow() at once. A row may take far more there than it does here.
int64_t rows_at_once(const arrow::RecordBatch& batch);

// Takes over the memory of `table`. The records of `raw` must lie end to end. An address of no record
// becomes null.
std::shared_ptr<arrow::RecordBatch> to_arrow(Table table, const std::optional<RawColumn>& raw);

}  // namespace corrow
