#pragma once

#include "base/threads.h"
#include "index/skim_columns.h"
#include "index/timeline.h"

namespace corrow {

struct ChosenSkims {
  SkimRules rules;
  std::vector<std::vector<uint32_t>> rows;  // For each of `rules.all`, ascending.
  std::vector<StoredColumns> columns;       // Likewise.
};

// From a segment's own values alone, and the same for the same rows. All skims together have about three
// quarters as many rows as `segment`. In kColumnFormat there are no bands, and each skim has all columns. The
// free threads of `helpers` share the work.
ChosenSkims choose_skims(const Table& segment, ThreadPool* helpers = nullptr, uint8_t format = kStoredFormat);

}  // namespace corrow
