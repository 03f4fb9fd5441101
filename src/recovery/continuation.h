#pragma once

#include "recovery/reinstatement.h"

namespace corrow::dataset {

// By their number and digests.
bool has_same_rows(const pb::Version& a, const pb::Version& b);

// Whether the run's first rows are those of `start`. nullopt if segments that would show it are on no disk.
std::optional<bool> starts_with(ObjectReader& reader, const cluster::Findings& findings, const RunState& run,
                                const pb::Version& start);

// Whether `run` has the very records of `other`, from row `first` to before `end`. Both have those rows, and
// the records of `other` are found. It adopts those that it must read. False if those of `run` are on no
// disk.
bool has_same_records(ObjectReader& reader, const cluster::Findings& findings, const Reinstatement& catalog,
                      const RunState& run, const pb::Segment& other, uint64_t first, uint64_t end);

// Whether `later` is `run` with further batches, so that each snapshot of `run` would answer as before. Only
// their rows can show that, once the batches have been merged and a recovery has made up the last appender of
// `run`. The segments of `later` are readable.
bool continues(ObjectReader& reader, const cluster::Findings& findings, const RunState& run,
               const RunState& later);

}  // namespace corrow::dataset
