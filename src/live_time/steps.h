#pragma once

#include "search/search.h"

// The searches into which an inquiry falls. Beside plain requests for live times and counts, there are those
// that a node derives from a request which has one of these keys. Users can't give them.
namespace corrow {

// A CensusSpec. It is of all events, or with kNeedKey of those that are this one of events_needed(). If it
// watches a cut, that is then the need's, or from 1 on one of its taggers'.
inline constexpr const char* kCensusKey = "census";
inline constexpr const char* kNeedKey = "need";
// The index of a Calibration, and whether to count its strictest search.
inline constexpr const char* kCalibrationKey = "calibration";

// For a request of any output. Throws kInput.
Search plan_search(const Json& request, const std::shared_ptr<const Timeline>& timeline);

// Runs a request to its end, and returns its report. `on_rows`, if there is one, gets its rows in order.
using Ask = std::function<Json(const Json& request, const std::function<void(const Table&)>& on_rows)>;

}  // namespace corrow
