#pragma once

#include "index/segment_cache.h"

namespace corrow {

// The parts of a segment that searches test, by falling use for each byte.
enum class Depth : uint8_t { kRules, kShortSkims, kLongSkims, kLongestSkims };

// Puts those of one depth in the cache, or marks them there as used. Returns about how many bytes they take.
size_t read_ahead(SegmentCache& cache, const SegmentInfo& segment, Depth depth);

}  // namespace corrow
