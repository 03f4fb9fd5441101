#pragma once

#include "live_time/live_cells.h"

namespace corrow {

// A run whose time nobody declared is recorded from its first event to its last. It truly began about a mean
// gap sooner, and ended as much later.
class RunEnds {
 public:
  RunEnds(const Timeline& timeline, const LiveCells& cells);

  // Throws kInput if that could change the rate of the whole, or of one of the runs or intervals that are
  // `counted`, by more than a slight share. Those are keys of rows.
  void require_known(const std::set<Json>& counted) const;

 private:
  std::set<uint32_t> of_the_whole_;             // The runs to blame.
  std::map<Json, std::set<uint32_t>> of_rows_;  // Likewise.
};

}  // namespace corrow
