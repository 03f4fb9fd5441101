#pragma once

#include "search/pipeline/sink.h"

namespace corrow {

// One page of a slice: finds its pairs in order, puts them through `where` and the vetoes, tallies each step,
// and gives those that are left to `sink`.
Page find_pairs(const Slice& slice, const PageLimits& limits, Reader& reader, Sink& sink);

}  // namespace corrow
