#pragma once

#include "live_time/census.h"

namespace corrow {

// A steady detector is silent for so many mean gaps once in 2e17 events.
inline constexpr double kMostGaps = 40;
// And for over so many in 0.05% of its time.
inline constexpr double kSeldomGaps = 10;
inline constexpr uint64_t kOddGaps = 8;

// The mean gap, for events that come at random. It weighs each gap by its length, so a burst or a bunch of
// events does not shorten it. It leaves out the gaps beyond chance, and the few longest of the rest.
double usual_gap(const Presence& presence, double time);

}  // namespace corrow
