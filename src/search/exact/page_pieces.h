#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "index/segment_cache.h"

namespace corrow {

// The pieces that one page has read lately, whether or not the node's cache keeps them.
class PagePieces {
 public:
  explicit PagePieces(SegmentCache& cache) : cache_(cache) {}

  SegmentCache& cache() { return cache_; }

  // The members of pairs are read in one pass, so only the last piece of each of their columns is kept: the
  // next window may lie in it. A piece of a veto's events `may_recur`, since each veto passes over the same
  // blocks.
  std::shared_ptr<const Buffer> read(const PieceId& piece, bool may_recur);

 private:
  SegmentCache& cache_;
  std::unique_ptr<ByteSource> session_;
  std::map<std::pair<size_t, size_t>, std::pair<Address, std::shared_ptr<const Buffer>>>
      last_;  // By band and column.
  std::unordered_map<Address, std::shared_ptr<const Buffer>, AddressHash> recurring_;
  std::deque<Address> order_;  // Of `recurring_`, the oldest first.
  size_t recurring_bytes_ = 0;
};

}  // namespace corrow
