#pragma once

#include "base/time_set.h"
#include "search/pipeline/plan.h"

namespace corrow {

// The recorded time in a search's scope, in the pieces for which live time is measured: runs, cut wherever an
// interval of `per` starts or ends. Each row of the answer adds up some neighbouring cells.
class LiveCells {
 public:
  struct Cell {
    size_t index = 0;  // The same in a request with a narrowed scope.
    uint32_t run = 0;
    size_t run_index = 0;  // In the timeline.
    uint64_t seed = 0;
    TimeSet times;  // Not empty.
    Nanos total = 0;
    uint64_t probes = 0;
  };
  struct Figures {
    expr::Wide recorded = 0;
    expr::Wide live = 0;
    long double variance = 0;
    expr::Wide below = 0;  // How far from `live` another `dt` could put it.
    expr::Wide above = 0;
  };

  // Leaves out the times that are not `allowed`. Throws kInput.
  LiveCells(const Plan& plan, const TimeSet& allowed);

  // In time order.
  std::span<const Cell> all() const { return cells_; }
  std::span<const Cell> within(Interval times) const;
  TimeSet times() const;
  // No cell's index is as large.
  size_t indices() const { return indices_; }
  // Of the whole scope, among which the probes are shared out.
  uint64_t scope_time() const { return scope_time_; }

  size_t rows() const { return plan_.request.per ? intervals_.size() : cells_.size(); }
  // A row's `run`, or its `start` and `end`.
  Json keys_of(size_t row) const;
  // Those that it adds up: the first, and the one after the last, among all().
  std::pair<size_t, size_t> cells_of(size_t row) const;
  // The answer, given each cell's figures.
  Json report(std::span<const Figures> figures) const;

 private:
  void choose_intervals(const PerSpec& per);
  void cut_at_intervals();

  const Plan& plan_;
  std::vector<Cell> cells_;
  std::vector<Interval> intervals_;
  size_t indices_;
  uint64_t scope_time_ = 0;
};

}  // namespace corrow
