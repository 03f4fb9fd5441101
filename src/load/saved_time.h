#pragma once

#include "base/api.h"
#include "expr/derive.h"

namespace corrow::dataset {

inline constexpr std::string_view kSavedTime = "saved_time";

// Applies a reprocessing's steps, and returns what else the batch says about its events' saved times. That is
// its `saved_time`, which it loses; or its `time` before the steps; or no column. The column keeps its name,
// and holds int64. Throws kInput.
Table derive_with_saved_times(expr::Derivation& derivation, Batch& batch, bool has_steps);

// The saved times ride along as the last column while rows are sorted. This takes them off again, if
// `present`.
Table split_off_saved_times(Table& events, bool present);

// Rows that inherit only after a merge are stored with their saved times, and with no records yet.
void park_saved_times(Table& events, const Table& saved);
// Makes those the last column of rows that were read back. It is kNoWatermark for rows that parked none.
Table unpark_saved_times(Table events);

}  // namespace corrow::dataset
