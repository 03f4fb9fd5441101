#pragma once

#include "search/live_time/live_cells.h"

namespace corrow {

// Stretches of time, spread over the cells, in each of which a node waits for a search's first pair.
class Waits {
 public:
  struct Wait {
    size_t index;  // Below indices(). The same in a request with a narrowed scope.
    TimeSet times;
  };

  // Keeps references to its arguments.
  Waits(const Plan& plan, const LiveCells& cells) : plan_(plan), cells_(cells) {}

  size_t indices() const;
  // In time order.
  std::vector<Wait> starting_in(Interval times) const;

 private:
  size_t count_in(const LiveCells::Cell& cell) const;

  const Plan& plan_;
  const LiveCells& cells_;
};

}  // namespace corrow
