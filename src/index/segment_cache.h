#pragma once

#include <memory>

#include "base/address.h"
#include "base/counters.h"
#include "index/segment_reader.h"

namespace corrow {

// Verified pieces of segments that are worth keeping in memory, up to `capacity` bytes. One for each
// node. Safe to use from many threads.
//
// Footers and skims are kept ahead of the high band, so that a scan can't push them out. Of the low band, and
// of the high band's addresses, only the blocks at a segment's ends are kept, which its neighbours borrow.
class SegmentCache {
 public:
  SegmentCache(ByteSource& source, size_t capacity, Counters& counters);
  ~SegmentCache();

  std::shared_ptr<const Footer> footer(const SegmentInfo& segment);
  std::shared_ptr<const Buffer> piece(const PieceId& piece);

  // Loads what an on-time search with muon vetoes reads of the segment. False, with nothing loaded, once more
  // might push out other skims.
  bool warm(const SegmentInfo& segment);

  // Counts rows that a search has tested.
  void count_rows(const Layer& layer, size_t rows);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
