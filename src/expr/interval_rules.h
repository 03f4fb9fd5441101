#pragma once

#include "expr/estimate.h"

namespace corrow::expr::interval_rules {

// Interval arithmetic: holds whatever the operation gives for any values within its operands.
Estimate apply(const Operation& operation, std::span<const Estimate> operands);

}  // namespace corrow::expr::interval_rules
