#pragma once

#include <span>

#include "index/footer.h"

namespace corrow {

// The loops that encoding a segment spends its time in, compiled for this processor. Every processor gives
// the same results.
class EncodeKernels {
 public:
  static const EncodeKernels& best();

  // The least and the greatest of `words`, taken as signed. There is at least one.
  virtual std::pair<int64_t, int64_t> extremes(std::span<const uint64_t> words) const = 0;

  // A summary for each of `kinds` kinds of row, in one pass over the column. `marks` has each row's kind.
  virtual std::vector<ColumnSummary> summarise(const Column& column, std::span<const uint8_t> marks,
                                               size_t kinds) const = 0;

 protected:
  ~EncodeKernels() = default;
};

}  // namespace corrow
