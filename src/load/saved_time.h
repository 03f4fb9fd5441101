#pragma once

#include "base/api.h"
#include "expr/derive.h"
#include "snapshots/run_table.h"

namespace corrow::dataset {

inline constexpr std::string_view kSavedTime = "saved_time";
// A column with the print of each event's own record. In a table `saved`, it follows any saved times.
inline constexpr std::string_view kPrints = "raw\tprints";

Column prints_column(std::span<const uint64_t> prints);
// Null if `saved` has none.
const Column* saved_times_in(const Table& saved);

// Whether the table has that run, with a stored column `saved_time`, as a load or an append leaves one.
bool has_saved_time(const CatalogView& view, const RunTable& table, uint32_t run);

// Applies a reprocessing's steps, and returns what else the batch says about its events' saved times. That is
// its `saved_time`, which it loses unless that `is_stored` for its first row's run; or its `time` before the
// steps; or no column. The column keeps its name, and holds int64. Throws kInput.
Table derive_with_saved_times(expr::Derivation& derivation, Batch& batch, bool has_steps,
                              const std::function<bool(uint32_t run)>& is_stored);

// The columns of `saved` ride along as the last ones while rows are sorted. This takes them off again.
Table split_off_saved(Table& events, size_t columns);

// Rows that inherit only after a merge are stored with their saved times and any prints, and with no
// inherited records yet.
void park_saved(Table& events, const Table& saved);
// Makes those the last columns of rows that were read back. The time is kNoWatermark for rows that parked
// none.
Table unpark_saved(Table events, bool has_prints);

}  // namespace corrow::dataset
