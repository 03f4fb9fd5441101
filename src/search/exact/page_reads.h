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

  // That of `home`; null once it is given up.
  Sketch* sketch();
  // After SketchLost: first it goes on without skims, and then without the sketch.
  void give_up_sketch() { sketch_.reset(), ++losses_; }
  bool has_lost_a_sketch() const { return losses_ > 0; }

 private:
  ByteSource* session();
  std::shared_ptr<const Footer> footer_of(const Timeline::Segment& segment) const;

  SegmentCache& cache_;
  const Timeline& timeline_;
  const Timeline::Segment& home_;
  std::unique_ptr<ByteSource> session_;
  std::list<Stored> recent_;  // The latest first.
  std::optional<Sketch> sketch_;
  int losses_ = 0;
};

}  // namespace corrow
