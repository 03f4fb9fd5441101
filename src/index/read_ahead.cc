#include "index/read_ahead.h"

namespace corrow {

size_t read_ahead(SegmentCache& cache, const SegmentInfo& segment, Depth depth) {
  return depth == Depth::kBooks ? cache.index(segment)->bytes() : 0;
}

}  // namespace corrow
