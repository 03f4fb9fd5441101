#pragma once

#include "search/scan.h"

namespace corrow {

// `wide` is the plan of the envelope's search.
std::shared_ptr<const Recipe> recipe_of(const Plan& wide, Envelope envelope);

// Fit::witnesses.
std::vector<std::vector<size_t>> witness_roles(const Plan& plan, const Recipe& recipe);

// Lists the pairs of the first of `rows`, which lie in one segment, or notes that those are crowded, or both.
// Covers at least one row. Gives what it made to the cache of `asker`, and returns it.
DerivedCache::Entries make_shortlists(const Plan& wide, const std::shared_ptr<const Recipe>& recipe,
                                      const Surroundings& around, RowRange rows, Reader& asker);

}  // namespace corrow
