#pragma once

#include "search/pipeline/plan.h"

namespace corrow {

// Integers of one event that show how large `integer`, which may be of several, can get.
//
// The events lie within a window of each other, so they are taken for one: a time since 1970 stays one, and
// so does a difference of times. That says nothing of a condition or a factor that tells them apart, which is
// tried both at 0 and not.
std::vector<expr::Expression> as_of_one_event(const expr::Expression& integer, const Plan& plan);

}  // namespace corrow
