#pragma once

#include <list>

#include "index/row_source.h"
#include "index/sketch.h"
#include "index/timeline.h"

namespace corrow {

// What one page reads of segments, for all its plans. Its prompts lie in `home`, which this node stores.
// Other segments may lie on other nodes, so their blocks are read whole, and kept in the node's cache.
class PageReads {
 public:
  // `is_first` says that the page begins at the segment's first row.
  PageReads(SegmentCache& cache, const Timeline::Segment& home, bool is_first)
      : cache_(cache), home_(home), is_first_(is_first) {}

  SegmentCache& cache() const { return cache_; }
  const Timeline::Segment& home() const { return home_; }

  struct Stored {
    const Timeline::Segment* segment;
    std::shared_ptr<const Footer> footer;
    std::unique_ptr<RowSource> rows;
  };
  // Valid until the next call.
  const Stored& of(const Timeline::Segment& segment);

  // That of `home`; null once it is given up.
  Sketch* sketch();
  void give_up_sketch() { has_sketch_ = false; }

 private:
  ByteSource* session();

  SegmentCache& cache_;
  const Timeline::Segment& home_;
  const bool is_first_;
  std::unique_ptr<ByteSource> session_;
  std::list<Stored> recent_;  // The latest first.
  std::optional<Sketch> sketch_;
  bool has_sketch_ = true;
};

}  // namespace corrow
