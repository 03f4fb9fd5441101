#pragma once

#include "base/counters.h"
#include "base/threads.h"
#include "dataset/datasets.h"
#include "dataset/run_table.h"

namespace corrow::dataset {

// What the parts of one node's Datasets share.
struct Context {
  const DatasetOptions options;
  Catalog& catalog;
  ObjectWriter& writer;
  ObjectReader& reader;
  Counters& counters;
  RunTables tables;
};

}  // namespace corrow::dataset
