#pragma once

#include "live_time/inquiry.h"
#include "search/outputs/output.h"

namespace corrow {

std::unique_ptr<Output> live_time_output(const Plan& plan, std::span<const SearchSpec> variants);
std::unique_ptr<Output> counts_by_cell_output(const Plan& plan);

// A count's variance over its mean.
double variance_per_count(const SearchSpec& search);

}  // namespace corrow
