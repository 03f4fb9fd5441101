#include "base/time_set.h"

#include <algorithm>
#include <limits>

namespace corrow {

void extend(TimeSet& times, Interval interval) {
  if (interval.start >= interval.end) return;
  if (!times.empty() && interval.start <= times.back().end)
    times.back().end = std::max(times.back().end, interval.end);
  else
    times.emplace_back(interval.start, interval.end);
}

TimeSet united(std::vector<Interval> intervals) {
  if (!std::ranges::is_sorted(intervals, {}, &Interval::start)) std::ranges::sort(intervals);
  TimeSet times;
  for (const Interval& interval : intervals) extend(times, interval);
  return times;
}

TimeSet common_times(std::span<const Interval> left, std::span<const Interval> right) {
  if (left.size() > right.size()) std::swap(left, right);
  TimeSet times;
  for (const Interval& outer : left) {
    auto inner = std::ranges::upper_bound(right, outer.start, {}, &Interval::end);
    for (; inner != right.end() && inner->start < outer.end; ++inner)
      extend(times, {std::max(outer.start, inner->start), std::min(outer.end, inner->end)});
  }
  return times;
}

TimeSet times_without(std::span<const Interval> times, std::span<const Interval> removed) {
  TimeSet kept;
  Nanos start = std::numeric_limits<Nanos>::min();
  for (const Interval& interval : removed) {
    extend(kept, {start, interval.start});
    start = interval.end;
  }
  extend(kept, {start, std::numeric_limits<Nanos>::max()});
  return common_times(times, kept);
}

bool holds(std::span<const Interval> times, Nanos time) {
  auto next = std::ranges::upper_bound(times, time, {}, &Interval::end);
  return next != times.end() && next->start <= time;
}

Nanos total_time(std::span<const Interval> times) {
  Nanos total = 0;
  for (const Interval& interval : times) total += interval.end - interval.start;
  return total;
}

}  // namespace corrow
