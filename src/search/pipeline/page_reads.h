#pragma once

#include <list>

#include "index/row_source.h"
#include "index/segment_cache.h"
#include "index/timeline.h"

namespace corrow {

// What one page reads of segments, for all its plans. Its prompts lie in `home`, which this node stores.
// Other segments may lie on other nodes, so their blocks are read whole, and kept in the node's cache.
class PageReads {
 public:
  PageReads(SegmentCache& cache, const Timeline& timeline, const Timeline::Segment& home)
      : cache_(cache), timeline_(timeline), home_(home) {}

  SegmentCache& cache() const { return cache_; }
  const Timeline::Segment& home() const { return home_; }

  struct Stored {
    const Timeline::Segment* segment;
    std::shared_ptr<const Footer> footer;
    const Schema& schema;  // Of `rows`: the footer's, unless the timeline is joined.
    std::unique_ptr<RowSource> rows;
  };
  // Valid until the next call.
  const Stored& of(const Timeline::Segment& segment);

 private:
  ByteSource* session();

  SegmentCache& cache_;
  const Timeline& timeline_;
  const Timeline::Segment& home_;
  std::unique_ptr<ByteSource> session_;
  std::list<Stored> recent_;  // The latest first.
};

}  // namespace corrow
