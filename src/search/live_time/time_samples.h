#pragma once

#include <functional>

#include "search/exact/scan.h"
#include "search/live_time/live_cells.h"

namespace corrow {

// The moment before which so much of `times` lies.
Nanos moment_after(const TimeSet& times, Nanos length);

// Short samples of the events, several in each cell. They show whether some kind of event is missing for a
// stretch of the time that counts as live.
class TimeSamples {
 public:
  struct Sample {
    size_t index;  // Below indices(). The same in a request with a narrowed scope.
    uint32_t run;
    Interval times;
    Nanos length;  // Of its cell's time within those.
  };
  // A number for each sample.
  using Measure = std::function<int64_t(const Sample&)>;

  // Keeps references to its arguments.
  TimeSamples(const Plan& plan, const LiveCells& cells);

  size_t indices() const { return cells_.indices() * per_cell_; }
  // In time order.
  std::vector<Sample> all() const { return within(cells_.all()); }

  // Visits the sampled events among `rows`, which lie in one segment, that lie in `times`. They come in
  // batches, with the index of each one's sample.
  void for_each(RowRange rows, const TimeSet& times, Reader& reader,
                const std::function<void(const Tuples&, const Indices& samples)>& visit) const;

  // The first stretch of `samples` in which `count` is 0, although the others say that it should be large: in
  // proportion to each of the two measures. Gives it in words.
  static std::optional<std::string> gap_in(std::span<const Sample> samples, const Measure& count,
                                           const std::array<Measure, 2>& measures);

 private:
  std::vector<Sample> within(std::span<const LiveCells::Cell> cells) const;

  const Plan& plan_;
  const LiveCells& cells_;
  const size_t per_cell_;
};

}  // namespace corrow
