#pragma once

#include "base/table.h"

namespace corrow {

// Finds a schema's columns by name. Each look-up goes on from the last, so asking for many in their own order
// costs one pass. Keeps a reference to the schema.
class ColumnFinder {
 public:
  explicit ColumnFinder(const Schema& schema) : schema_(schema) {}

  // The schema's size if it has no such column.
  size_t index_of(std::string_view name) {
    for (size_t tried = 0; tried < schema_.size(); ++tried) {
      if (schema_[last_].name == name) return last_;
      if (++last_ == schema_.size()) last_ = 0;
    }
    return schema_.size();
  }

 private:
  const Schema& schema_;
  size_t last_ = 0;
};

}  // namespace corrow
