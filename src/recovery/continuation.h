#pragma once

#include "recovery/reinstatement.h"

namespace corrow::dataset {

// Whether `later` is `run` with further batches, so that each snapshot of `run` would answer as before. Only
// their rows can show that, once the batches have been merged and a recovery has made up the last appender of
// `run`. The segments of `later` are readable.
bool continues(ObjectReader& reader, const cluster::Findings& findings, const RunState& run,
               const RunState& later);

}  // namespace corrow::dataset
