#pragma once

#include "friends/part_reader.h"
#include "snapshots/added_types.h"

// Finds the types of a friend's columns by reading them, as far as that can tell anything new. `step` is
// called as the work goes on, and may throw.
namespace corrow::dataset {

// Those of the `wanted` traits that some value of the column has. One that a later part replaces doesn't
// count.
uint32_t find_traits(std::span<const Part> parts, const std::string& name, uint32_t wanted,
                     SegmentCache& cache, const std::function<void()>& step);

// That of a column which one of the parts has. Beside kGiven, it looks only for the `wanted` traits.
AddedType find_type(std::span<const Part> parts, const std::string& name, uint32_t wanted,
                    SegmentCache& cache, const std::function<void()>& step);

}  // namespace corrow::dataset
