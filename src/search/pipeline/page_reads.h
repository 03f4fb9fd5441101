#pragma once

#include "index/segment_cache.h"
#include "index/timeline.h"

namespace corrow {

// The layers that one page reads, for all its plans. Its prompts lie in `home`.
class PageReads {
 public:
  PageReads(SegmentCache& cache, const Timeline& /*timeline*/, const Timeline::Segment& home)
      : cache_(cache), home_(home) {}

  SegmentCache& cache() const { return cache_; }
  const Timeline::Segment& home() const { return home_; }

  // All who ask share one, and so what it has lately read.
  std::shared_ptr<LayerReader> layer(const std::shared_ptr<const SegmentIndex>& index, size_t number);

 private:
  SegmentCache& cache_;
  const Timeline::Segment& home_;
  std::vector<std::shared_ptr<LayerReader>> recent_;  // The latest last.
};

}  // namespace corrow
