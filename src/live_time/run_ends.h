#pragma once

#include "live_time/live_cells.h"

namespace corrow {

// A run whose time nobody declared is recorded from its first event to its last. It truly began about a mean
// gap sooner, and ended as much later.
class RunEnds {
 public:
  RunEnds() = default;
  RunEnds(const Timeline& timeline, const LiveCells& cells);

  // Throws kInput if that could change the rate of the whole, or of one of the runs or intervals that are
  // `counted`, by more than a slight share, and an interval's by more than its error. Those are the counts by
  // the keys of rows.
  void require_known(const std::map<Json, int64_t>& counted) const;

 private:
  struct Unseen {
    std::set<uint32_t> runs;  // To blame.
    double share = 0;         // Of the time.
  };
  Unseen of_the_whole_;
  std::map<Json, Unseen> of_rows_;
};

}  // namespace corrow
