#pragma once

#include "sim/detector.h"

namespace corrow::sim {

// The planted pairs whose prompt is in `run` and whose members were both recorded, in order of the prompt,
// with what a muon veto needs to know of each. Generates no background. docs/detector.md lists the columns.
Table planted_pairs(const Detector& detector, uint32_t run, bool with_bi_po = true);

}  // namespace corrow::sim
