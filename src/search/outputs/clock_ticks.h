#pragma once

#include <map>
#include <mutex>

#include "search/exact/events.h"

// Times are whole nanoseconds, but a clock's tick need not be. A `dt` of k ticks then lies on either side of
// an edge at k ticks. The rounded times still show on which tick each event lay.
namespace corrow {

// Ticks that come `count` times in `period` nanoseconds.
struct TickingClock {
  int64_t period = 1;
  int64_t count = 1;
  int64_t phase = 0;
  int64_t longest_lag = -1;  // A time with a longer one is on no tick.

  // By how much a time lags behind its tick, in units of 1 / `count` ns. All may be off by the same.
  int64_t lag_of(Nanos time) const;
};

// The values of a histogram's axis for the times as they were before rounding.
class UnroundedAxis {
 public:
  // Null unless the axis depends on `dt` alone, and a run was rounded or the bins have a fractional width.
  static std::unique_ptr<UnroundedAxis> of(const AxisSpec& axis, const Plan& plan);
  UnroundedAxis(const AxisSpec& axis, const Plan& plan, const expr::Expression& value,
                std::vector<TickingClock> of_bins);

  // Mends the `values` of the pairs whose runs show their ticks. Throws kInput if a rounded run shows none,
  // and the bins are too narrow for that.
  void mend(const Tuples& pairs, std::span<double> values) const;

 private:
  std::vector<double> fractions_of(const Events& events) const;
  TickingClock clock_of(uint32_t run_index, Reader& reader) const;

  const AxisSpec& axis_;
  const Timeline& timeline_;
  const expr::Program program_;              // Of a float.
  const std::vector<TickingClock> of_bins_;  // Those of which a bin has a whole number of ticks.
  mutable std::mutex mutex_;
  mutable std::map<uint32_t, TickingClock> clocks_;
};

}  // namespace corrow
