#pragma once

#include "base/json.h"
#include "base/table.h"

namespace corrow::dataset {

// What a dry run says about the columns of an upload, so that a wrong unit is noticed before anything is
// saved.
class ColumnRanges {
 public:
  // All tables have one schema.
  void add(const Table& events);

  // The key "columns" of docs/protocol.md.
  Json report() const { return columns_; }

 private:
  Json columns_ = Json::array();
};

}  // namespace corrow::dataset
