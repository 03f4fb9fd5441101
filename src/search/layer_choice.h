#pragma once

#include "index/footer.h"
#include "search/plan.h"

namespace corrow {

using Layers = std::vector<const Layer*>;

// Disjoint layers of a segment that together hold every event that the search needs in `role`: the smallest
// skim that is proved to hold them, or else the bands in which its cut can pass. It passes over the skims of
// an edge that do not cover `times`.
Layers layers_for(const Plan& plan, size_t role, const Footer& footer, Interval times = kAllTime);

// A cut that passes only the top of the low band needs a small part of each block, which is worth keeping in
// memory. Returns the least energy of that part, rounded down so that like cuts share it; or 0, for all rows.
float thinning_floor(const Plan& plan, size_t role, const Footer& footer, const Layer& layer);

}  // namespace corrow
