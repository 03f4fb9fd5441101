#pragma once

#include "live_time/parts.h"
#include "live_time/steps.h"

// Probes fill the volume evenly, but a cut on a user's column may thin out the pairs in some of it. Their
// true number is the sum, over those counted, of one over the live share at each one's place.
namespace corrow {

// In a report of live time whose volume is that of the cuts: the `box` of the volume, the probes that were
// `tried` and that `passed` in each cell of its grid, and each row's live time (with the `spans` of its time)
// `before` the probes. In a request: the `box`, and the `weights` of its cells by which pairs are to be
// counted.
inline constexpr const char* kPlacesKey = "places";

// Mends the `report` of the live time for `request`, in the runs where some cut does that.
void mend_for_uneven_pairs(const Json& request, Json& report, const Ask& ask);

// Reports for each run the number of its pairs, and the sums of their weights and of the squares. Given
// kWithoutKey, it has no vetoes.
Search weighed_pairs_search(const Json& request, const std::shared_ptr<const Timeline>& timeline);

}  // namespace corrow
