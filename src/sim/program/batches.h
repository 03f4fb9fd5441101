#pragma once

#include <arrow/record_batch.h>
#include <arrow/result.h>

#include <generator>

#include "base/error.h"
#include "sim/detector.h"

namespace corrow::sim {

using Batches = std::generator<std::shared_ptr<arrow::RecordBatch>>;

// A run's events in batches of about `batch_bytes`, at least one, with a `raw` column unless `raw_bytes` is
// 0.
Batches event_batches(Detector detector, uint32_t run, size_t raw_bytes, size_t batch_bytes);

// One batch for each run.
Batches truth_batches(Detector detector, std::vector<uint32_t> runs, bool with_bi_po);

// Turn Arrow's failures into exceptions.
inline void require(const arrow::Status& status) {
  if (!status.ok()) fail(Fault::kInternal, "{}", status.message());
}
template <class T>
T require(arrow::Result<T> result) {
  require(result.status());
  return std::move(result).ValueUnsafe();
}

}  // namespace corrow::sim
