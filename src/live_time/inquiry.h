#pragma once

#include "live_time/steps.h"

namespace corrow {

// Values of `by`, times runs or intervals. A gateway holds about a kilobyte for each.
inline constexpr size_t kMostRateRows = 500'000;

// Whether `inquire` is what answers this output.
bool is_inquiry(std::string_view output);

// Answers a request for a listing (listings.h), or for live time or rates or a sweep of those, by several
// searches on one snapshot:
//
// 1. Its clauses are sorted by their form.
// 2. Censuses look for what `quality` should have declared. They can only refuse.
// 3. The pairs are counted and the live time is measured: for each value of `by`, and for each part whose
//    time is its own.
//
// Returns the report.
Json inquire(Json request, const std::shared_ptr<const Timeline>& timeline, const Ask& ask);

}  // namespace corrow
