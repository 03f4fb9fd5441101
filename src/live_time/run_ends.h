#pragma once

#include "live_time/live_cells.h"

namespace corrow {

// A run whose time nobody declared is recorded from its first event to its last. It truly began about a mean
// gap sooner, and ended as much later.
class RunEnds {
 public:
  RunEnds(const Timeline& timeline, const LiveCells& cells);

  // Throws kInput if that could change the rate of the whole, or of one of the runs that are `counted`, by
  // more than a slight share.
  void require_known(const std::set<uint32_t>& counted) const;

 private:
  std::vector<uint32_t> sparse_;
  bool changes_the_whole_ = false;
};

}  // namespace corrow
