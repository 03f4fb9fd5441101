#pragma once

#include "load/intake.h"

namespace corrow::dataset {

// Records in the new `version` of a run what its upload has shown of its events, for a Pedigree. `history` is
// the run's so far, with the versions that have expired. If `is_part_of_last`, its events need no showing.
void set_descent(const CatalogView& view, const std::string& dataset,
                 std::span<const pb::Change::Run> history, const UploadedRun& run, bool is_part_of_last,
                 pb::Version& version);

}  // namespace corrow::dataset
