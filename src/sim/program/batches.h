#pragma once

#include <arrow/record_batch.h>
#include <arrow/result.h>

#include <generator>

#include "base/error.h"
#include "sim/detector.h"

namespace corrow::sim {

using Batches = std::generator<std::shared_ptr<arrow::RecordBatch>>;

struct Records {
  size_t mean_bytes = 0;      // 0 leaves out the column `raw`.
  bool only_planted = false;  // It is null but for the members of the run's reactor and Li-9 pairs.
};

// A run's events in batches of about `batch_bytes`, at least one.
Batches event_batches(Detector detector, uint32_t run, Records records, size_t batch_bytes);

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
