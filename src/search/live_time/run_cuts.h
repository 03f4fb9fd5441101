#pragma once

#include "base/time_set.h"
#include "search/exact/plan.h"

// Cuts that mix the run or the time with other columns.
namespace corrow {

// The recorded time of the runs in which that member of no pair could pass `cut`, whatever its columns.
TimeSet runs_shut_out(const Plan& plan, const expr::Expression& cut, expr::Subject member);

// Throws kInput if `cut` may take a part of the detector, such as a module, out of some of `runs` or for
// some of the time. Then the parts have different live times. The runs are given by their numbers.
void refuse_changing_parts(const Plan& plan, const expr::Expression& cut, std::span<const uint32_t> runs);

}  // namespace corrow
