#pragma once

#include "index/footer.h"
#include "search/plan.h"

namespace corrow {

// Disjoint layers of a segment that together hold every event that the search needs in `role`.
std::vector<const Layer*> choose_layers(const Plan& plan, size_t role, const Footer& footer);

}  // namespace corrow
