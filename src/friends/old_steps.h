#pragma once

#include "snapshots/context.h"
#include "snapshots/pedigree.h"

namespace corrow::dataset {

// Whether the rows prove that one of these steps of the run has renumbered events. The first call for each
// reads its versions, and enters its verdict in the catalog. So hold no view of that. `step` is called as the
// work goes on, and may throw.
bool any_has_slipped(Context& context, uint32_t run, const Pedigree::Doubts& doubts,
                     const std::function<void()>& step);

// Settles all doubts of the dataset's runs that have friends, before an expiry frees the evidence.
void settle_old_steps(Context& context, const std::string& dataset, const std::function<void()>& step);

}  // namespace corrow::dataset
