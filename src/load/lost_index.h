#pragma once

#include "load/merge.h"
#include "load/staging.h"

namespace corrow::dataset {

// The segments of `versions`, which are of one run and the latest first, for a reprocessing to take raw
// records from. Scratch segments, made from the labels of the run's packs, stand in for any that are written
// off. Throws kConflict if those do not show which record each event had.
std::vector<Sequence> segments_to_inherit_from(Context& context, Staging& scratch,
                                               std::span<const VersionId> versions);

}  // namespace corrow::dataset
