#pragma once

#include "base/table.h"
#include "load/memory_budget.h"
#include "writing/spares.h"

namespace corrow::dataset {

// What all of a node's loads share.
struct LoadMemory {
  MemoryBudget storing;  // For segments on their way to the disks.
  Spares<Table> rows;
  Spares<Bytes> segments;
};

}  // namespace corrow::dataset
