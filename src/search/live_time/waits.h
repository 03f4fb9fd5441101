#pragma once

#include "search/live_time/live_cells.h"
#include "search/live_time/time_changes.h"

namespace corrow {

// Stretches of time, spread over the cells, in each of which a node waits for a search's first pair. Most
// start at even steps. Others start where the cuts change, so that no short stretch lies unseen between two.
class Waits {
 public:
  struct Wait {
    size_t index;  // Below indices(), or for one at a change, the index of that. The same in a request with a
                   // narrowed scope.
    TimeSet times;
    bool is_at_change = false;
  };

  // Keeps references to `plan` and `cells`.
  Waits(const Plan& plan, const LiveCells& cells, std::vector<TimeChange> changes)
      : plan_(plan), cells_(cells), changes_(std::move(changes)) {}

  size_t indices() const;
  size_t changes() const { return changes_.size(); }
  // How many there are at most.
  size_t most() const;
  // In the order of their starts. One at a change may overlap others.
  std::vector<Wait> starting_in(Interval times) const;

 private:
  size_t count_in(const LiveCells::Cell& cell) const;
  std::span<const TimeChange> changes_in(const LiveCells::Cell& cell) const;
  // `starts` are those of the cell's even waits.
  std::vector<Wait> at_changes(const LiveCells::Cell& cell, std::span<const Nanos> starts,
                               double longest) const;

  const Plan& plan_;
  const LiveCells& cells_;
  const std::vector<TimeChange> changes_;
};

}  // namespace corrow
