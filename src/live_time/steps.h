#pragma once

#include "search/search.h"

// The searches into which an inquiry falls: for live times, for counts, and censuses.
namespace corrow {

// The key of a request that holds a CensusSpec. Users can't give it.
inline constexpr const char* kCensusKey = "census";

// For a request of any output. Throws kInput.
Search plan_search(const Json& request, const std::shared_ptr<const Timeline>& timeline);

// Runs a request to its end, and returns its report. `on_rows`, if there is one, gets its rows in order.
using Ask = std::function<Json(const Json& request, const std::function<void(const Table&)>& on_rows)>;

}  // namespace corrow
