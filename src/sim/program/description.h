#pragma once

#include "base/json.h"
#include "sim/detector.h"

namespace corrow::sim {

// The detector's parameters, and the bursts that begin in `runs`. docs/detector.md lists the keys.
Json description(const Detector& detector, std::span<const uint32_t> runs);

}  // namespace corrow::sim
