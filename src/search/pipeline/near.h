#pragma once

#include "search/pipeline/events.h"

namespace corrow {

// The plan's near columns for these pairs.
Table near_columns(const Tuples& pairs, const Plan& plan);

}  // namespace corrow
