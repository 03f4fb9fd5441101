#pragma once

#include "index/segment_cache.h"

namespace corrow {

// The parts of a segment that searches test, by falling use for each byte.
enum class Depth : uint8_t {
  kBooks,  // With the shortest skims. Of a segment without skims, the sketch too.
  kShortSkims,
  kLongSkims,
  kLongestSkims,
  kSketch,  // Of the columns that most searches cut on.
};

// Puts those of one depth in the cache, or marks them there as used. Returns about how many bytes they take.
// A part that can't be read is left to the search that needs it.
size_t read_ahead(SegmentCache& cache, const SegmentInfo& segment, Depth depth);

}  // namespace corrow
