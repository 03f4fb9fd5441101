#pragma once

#include <vector>

#include "base/table.h"
#include "base/threads.h"
#include "index/footer.h"

namespace corrow {

struct BandRows {
  std::vector<uint32_t> rows;  // Ascending, and at least one.
  std::vector<ColumnSummary> summary;
};

// Sorts a segment's rows into bands, so that the rows which most cuts pass lie apart from the bulk. The bulk
// comes first. Readers rely on the summaries alone, and on nothing that is chosen here.
std::vector<BandRows> choose_bands(const Table& table, ThreadPool* helpers = nullptr);

}  // namespace corrow
