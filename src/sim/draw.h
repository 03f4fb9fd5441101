#pragma once

// Whole detectors, less kind than the default one. docs/detector.md gives the main ranges.

#include <string_view>

#include "sim/detector.h"

namespace corrow::sim {

// "juno", "harsh", or a number from which every parameter is drawn.
Detector detector_named(std::string_view name);

}  // namespace corrow::sim
