#pragma once

#include <functional>
#include <span>

#include "index/timeline.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// Consecutive segments whose rows are in event order.
using Sequence = std::vector<SegmentInfo>;

// Passes all rows of one run's sequences to `emit` in event order, holding about `memory_rows` at a time.
// `conform` gives all that is read one schema.
void merge_sequences(ObjectReader& source, std::span<const Sequence> sequences, size_t memory_rows,
                     const std::function<Table(Table)>& conform, const std::function<void(Table)>& emit);

}  // namespace corrow::dataset
