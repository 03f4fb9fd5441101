#pragma once

#include <cstdint>

#include "base/types.h"

namespace corrow::sim {

// Appends the raw record of an event to `out`. Its size is within half of `mean_bytes`, and it depends on
// nothing else than the arguments, so a reader can check it: docs/detector.md gives the formula.
void append_raw_record(uint32_t run, uint64_t event, size_t mean_bytes, Bytes& out);

}  // namespace corrow::sim
